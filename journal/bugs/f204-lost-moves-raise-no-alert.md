# F204: lost moves raised no outage and no alert

- **Found by** a model-run test of the operator's tools.
- **Symptom.** After all metadata disks were rolled back across packing, 40 of 40 objects were unreadable. `status` named the lost moves, but showed a tolerance of 3 and no outage, and no alert rule became pending.
- **Cause.** The quarantine of lost moves was only a problem line. The alerts read the outages and the tolerance.
- **Fix.** Regressed metadata is an outage, with the tolerance of a lost row.
- **Cost.** The alerts also fire if the old copies were not yet punched and every object reads. No record says which objects have moved, so `object damaged --unreadable` cannot list them before a read or a scrub.
- **Test.** `TestLostMovesAreAnOutage`.
