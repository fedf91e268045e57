# F283: `gc --wait` succeeded while a kept copy held deleted bytes

- **Found by** a model-run test of the fix of [F270](f270-sweep-deletes-only-copy.md), which caused it.
- **Symptom.** A node had a copy of a shard whose original was incomplete: the pending parity of a paused split, or a missing file. Deleted bytes stayed in the copy, and `gc --wait` exited with 0.
- **Cause.** The tablet's leader only logged the kept copy, so the sweep counted as complete.
- **Fix.** The leader answers a query that has a kept copy and no orphan with `errKeptCopy`. The sweep repeats each query without the orphans of its answer, and attributes that error by one query per node.
  It deletes the orphans, and then reports the error as the failure of that node. The sweep is retried, shown by `status`, and abandoned like any other, and `gc --wait` fails.
  An original that the record reports as damaged or unaudited counts as a failed verification. Otherwise the retry succeeded as soon as the missing file had been noticed.
  So does an original whose node is not up. The first fix skipped its copy, and `gc --wait` still succeeded. The retries now also delete that copy once the node has returned.
- **Cost.** A tablet that has orphans gets a second call. Waves and collections wait until the failing sweep is abandoned. `gc --wait` fails even if the copy holds no deleted byte. The sweep is retried for the whole outage of the original's node, or until its shard is rebuilt. That includes a node that has kept its files under a new identity.
  The error kind is new, but no field or method is.
- **Limit.** The deleted bytes stay in the copy until the original can be verified, because it may be the only one.
- **Test.** `TestSweepReportsKeptCopyAndDeletesOtherFiles/absent_original` and `TestSweepReportsCopyOfADamagedShard`.
  `TestSweepReportsCopyWhoseOriginalIsDown` failed before, for the missing report. Its check of the limit is expected to fail.

**Closed** by [superblocks](../superblocks.md), which replace the mechanisms and tests above.
