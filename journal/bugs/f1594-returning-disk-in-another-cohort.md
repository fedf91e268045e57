# F1594: a returning disk still counts as a failure after a change of cohort (open)

- **Found by** a model-run test of the fix of F1384.
- **Symptom.** With a `journal_directory`, a node's disk is replaced twice, the node moves to another cohort, and the second disk returns. The new cohort counts a failure, and the old one keeps both. A disk that has lost `identity.json` keeps its failure too.
- **Cause.** `FormerDisks` belongs to one cohort's record, and a derived identity has no `ShardDiskID`.
- **Why it stays.** No fix was attempted. The error is too many failures, which favors more redundancy.
- **Test.** `test/openbugs/testdata/placement/f1594_*.py` is an expected failure.
