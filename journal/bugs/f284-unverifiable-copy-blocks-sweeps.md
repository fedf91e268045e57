# F284: one unverifiable copy blocked the sweeps of other files and nodes

- **Found by** a model-run test of the fix of [F270](f270-sweep-deletes-only-copy.md), which caused it.
- **Symptom.** The link from a tablet's leader to the original of a copied shard was broken. `gc --wait` did not end, `status` showed no failure, and the tablet's orphans stayed.
- **Cause.** One failed verification failed the whole query. The coordinator records no result for a batch whose tablet has failed, so it never abandoned the sweep.
- **Fix.** Every failed verification only keeps its copy, which is reported as in [F283](f283-kept-copy-survives-collection.md).
- **Cost.** All verifications of one query share a timeout of 4 seconds, instead of 10 seconds each, so that the repeated queries fit in `MaxSweepDuration`. A slower original fails the sweep of the copy's node.
- **Limit.** Only the tablet's leader verifies, so the copy stays until its link works.
- **Test.** `TestSweepReportsKeptCopyAndDeletesOtherFiles/unverifiable_original`.
  `TestDeletedBytesLeaveCopyOfAnUnverifiableShard` shows the limit, and is expected to fail. It fails the verification by a disk error, not by a broken link.

**Closed** by [superblocks](../superblocks.md), which replace the mechanisms and tests above.
