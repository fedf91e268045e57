# F1384: with the journal on flash, a returning disk counted as a failure

- **Found by** a model-run test of the fix of [F802](f802-flash-journal-erases-failures.md), which had caused it.
- **Symptom.** A working disk was replaced by mistake, and put back. Its cohort counted two further failures instead of none. If it was the node's first disk, one failure stayed.
- **Cause.** `countReplacedDisks` counted every change of `ShardDiskID`, also that back to an earlier one. A first disk had the ID 0, which also means unknown.
- **Fix.** The record lists the displaced disks, and one that returns withdraws its failure, as it does with the default journal. A first disk reports the ID 1, and one that has lost its identity file reports 0.
- **Cost.** About 25 bytes per replacement in the cohort's record, for two years. The field belongs to level 5.
- **Limit.** A disk that an earlier binary formats has no ID, and passes for the node's first disk.
- **Tests.** `TestReturningShardDiskWithdrawsItsFailure`, `TestShardDiskIDIsUnknownAfterTheLossOfTheIdentityFile`. On real processes, two replacements and the return of both disks count 1, 2, 1 and 0 failures, and counted 1, 2, 3 and 3 before.
