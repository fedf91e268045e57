# F1384: with the journal on flash, a returning disk counts as a failure

- **Found by** a model-run test of the fix of [F802](f802-flash-journal-erases-failures.md), which has caused it.
- **Symptom.** A working disk was replaced by mistake, and put back. Its cohort counted two further failures instead of none.
- **Cause.** `countReplacedDisks` counts every change of `ShardDiskID`, also that back to an earlier one.
- **Open.** No fix was tried. The record would need each node's previous ID and the day of its failure. F802's fix stays, because it had made the advice too optimistic, and this makes it too cautious.
- **Test.** `test/openbugs/testdata/placement/f1384_*.py`, an expected failure.
