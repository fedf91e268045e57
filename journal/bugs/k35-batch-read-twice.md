# K35: a job that followed a cancelled one read a batch again

**Found by** an intermittent failure of `TestConversionWaitsForASourceAndKeepsItsOtherInputs`, after which only the test was changed.

**Cause.** A cancelled job is finished before its batch has returned and stored its inputs.

**Fix.** A batch first waits for the interrupted batches of its build on that node. The test has its original form again.

**Cost.** That wait.

**Test.** `TestBatchStartsAfterTheInterruptedBatchOfItsBuildHasReturned` in `internal/storage/build`.
