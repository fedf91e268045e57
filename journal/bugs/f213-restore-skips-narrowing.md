# F213: a restore gives a new cohort a profile without rack tolerance

**Found by** a model-run test of restore. A cluster on 4 racks was created at 12+3 and converted to 6+3. A cohort joined after the backup. After a restore it had 12+3, and the loss of a rack took 77 of 120 later writes.

**Cause.** `finishRestore` registers nodes outside `updateMap`, and so skipped the narrowing of F176.

**Fix.** Both go through `applyEdit`.

**Test.** `TestRestoreNarrowsACohortThatJoinedAfterTheBackup`, which failed without the fix. The fix has no cost.
