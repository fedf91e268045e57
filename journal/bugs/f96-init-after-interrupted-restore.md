# F96: `init` succeeded after an interrupted restore

- **Found by** a model-run test of the operator's tools.
- **Symptom.** After an interrupted restore and a restart, `init` printed success and wrote a new map over incomplete tablets. Most metadata servers then exited.
- **Cause.** Only the servers' memory recorded that a restore was in progress.
- **Fix.** The root refuses `init` if its replica has a restore epoch and it has no map. That precedes the check for a repeated `init`, which the restored keys would pass.
- **Cost.** None.
- **Test.** `TestInitRefusesInterruptedRestore`.
