# F749: the machine that booted first imposed its wrong clock

- **Found by** a model-run test of the promises about clocks: `machine_that_starts_alone_removes_locked_version.py` and `wrong_clock_at_cold_start_refuses_signatures.py`.
- **How it showed.** Of three machines, one booted first with a clock that was 400 days ahead. A lifecycle rule removed a COMPLIANCE version, or gateways answered 403 for about 6 s.
- **Cause.** A server waited only for other machines that were up in the map. The root marks them down 0.4 s after its election, without a time. Before that election there was no map, and only the machines that answered were counted.
  [Two machines](../two-machines.md) had assumed that the monitor waits for a time.
- **Fix.** When a server would take its first time, or a step, from its own clock alone, the machines that are down or lost count too. Without a map it uses that of its replica of the root, and a server that has no such replica waits for the root.
  An absent node on the server's own host does not count, because its machine ID is that of an earlier boot.
- **Options.** Letting the monitor wait for a time misses the orderly shutdown, in which the last machine has marked the others down. Counting absent machines in every round would make each write wait for their timeouts.
- **Tests.** `TestMachineThatStartsAloneWaitsForATime`, `TestAbsentMachinesAreWitnessesUnlessTheyAreEarlierBoots`.
- **Cost.** A machine with all voters that starts without two or more other machines serves no write until one answers, or until `node declare-lost`. It used to go on after a few seconds. A corrected clock is not adopted while all other machines are absent.
- **What remains.** With only one other machine, which is absent, the first time is still the machine's own (K13).
