# F242: `gc --wait` succeeded if a quarantine was released while it ran

- **Found by** a model-run test of restore.
- **Symptom.** The command exited with 0, and 8 of 8 deleted objects stayed in packed rows.
- **Cause.** A pass in a quarantine skips those rows, and the release requests no packing. The command looked for a quarantine only after its wait.
- **Fix.** It fails if the map had one before its request, or at any poll. A map read after the request would be too late for a command that is suspended there.
- **Cost.** One more read of the map. A command whose passes all followed the release fails too, and must be repeated.
- **Limit.** The map keeps no record of a past quarantine. So a command misses one that both resumes and is released between two of its polls, which are about 1 s apart unless it is suspended. That was not tried.
- **Test.** `TestCollectionFailsIfItsQuarantineIsReleasedMeanwhile`, which failed before.
