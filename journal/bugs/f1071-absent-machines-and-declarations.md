# F1071, F1072: which absent machines a server waits for

- **Found by** a model-run test of [the fix of F749](f749-machine-that-boots-first.md): `dead_disk_counts_as_a_third_machine.py` and `unrelated_loss_declaration_trusts_wrong_clock.py`.
- **F1071,** which that fix caused. A dead disk keeps the machine ID of an earlier boot, so a cluster of two machines counted three, and did not start without its second. Absent nodes now count once per host.
- **F1072.** Any `declare-lost`, even of a disk of the server's own machine, made it trust its clock, which removed a COMPLIANCE version. A declaration now covers only the machine at the declared address.
- **Tests.** `TestAbsentMachinesAreWitnessesUnlessTheyAreEarlierBoots`, `TestMachineThatStartsAloneWaitsForATime`.
- **Cost.** A machine that must start alone needs a declaration for a node of each other machine but one.
