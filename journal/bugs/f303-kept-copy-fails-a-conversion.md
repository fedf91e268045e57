# F303: a kept copy failed `convert --wait`

- **Found by** a model-run test of the fix of [F283](f283-kept-copy-survives-collection.md), which caused it.
- **Symptom.** A node held a copy of a dead node's shard files. `convert --wait` of another cohort exited with 1, and said that old shard files cannot be deleted, although none was left.
- **Cause.** `describeFailedDeletions` took every abandoned sweep for a failed deletion. A record still lists the shard of a kept copy, so it is no old file.
- **Fix.** It ignores a sweep whose failure is a kept copy, identified by the prefix of its message. A sweep reports a failed listing, deletion or journal erasure in preference to a kept copy.
  One that has omitted tablets ([F298](f298-copies-in-many-tablets-block-sweeps.md)) has another prefix, because old files may remain. `gc --wait` still fails on all of them.
- **Cost.** None in formats or the protocol. The wave still waits until the sweep is abandoned.
- **Test.** `TestSweepReportsKeptCopyAndDeletesOtherFiles`, whose call of `CheckDeletions` failed before.
