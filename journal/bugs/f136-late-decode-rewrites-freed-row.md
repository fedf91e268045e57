# F136: a late Decode step wrote deleted bytes back

- **Found by** a model's reading of the fix of [F121](f121-late-builder-pending-parity.md).
- **Symptom.** A node accepted the write of `RewriteRow` or `RebuildBlocks` for a row that `gc --wait` had punched. A builder that was paused sends such a write.
- **Cause.** The fences of committed shards applied only to new rows and jobs.
- **Fix.** F121's fence of freed blocks covers these writes too. In a volume that has ever had an undecodable block, every punch raises it, and every audit or trim raises it for all blocks outside the live rows. One of those follows each restart.
- **Rejected.** That fence on every shard: a node would hold a range in memory for each deleted row.
- **Cost.** A flag in the volume's record, and a second call in each audit of such a volume.
- **Test.** `TestLateDecodeCannotRewriteAFreedRow` in `test/crash` sends the late write itself, before and after a restart.
- **The test was racy.** It restarted the node without a repair delay. In 7 of 136 runs on a busy machine the shard was replaced, and the write was refused as one to a deleted shard. The test now sets a repair delay for the restart, and keeps its assertions.
