# F217, F226: wrong errors during a restore

**Found by** a model-run test of restore, as leads.
- A gateway that was left running answered 500 during a restore.
- The loser of two concurrent restores advised emptying the metadata servers, although the other had succeeded. F226 is the same advice when both had selected the same restore epoch.

**Cause.** The gateway had no S3 code for `ErrNotInitialized`. The advice was the same for every failure after the first claim.

**Fix.** The gateway answers 503. A restore that a server refuses names the other restore in its advice. The fixes have no cost.

**Tests.** `TestRequestDuringARestoreIsRetryable` and `TestFailedRestoreDoesNotAdviseEmptyingTheServersOfAnother`. Both failed without their fix.
