# F138: `gc --wait` succeeded beside the files of a node without the storage role

- **Found by** the design of the fix of [F49](f49-node-without-storage-role.md), which recorded it.
- **Symptom.** Such a node is up, but is neither punched nor swept, so deleted bytes stayed on it. Tablets also repeated their deletions on it without end.
- **Cause.** The collection counted only storage nodes, and the deletions all nodes that are up.
- **Fix.** The node reports that it has shard or journal files. `gc --wait` then fails with its name, and `status` warns. Deletions skip it, because a sweep follows its restart with the role.
- **Second fix.** The bytes still stayed until the operator acted. Such a node now serves the four calls of a sweep, and the root sweeps it every minute and in `gc` while it reports files.
  A sweep deletes only what the return of the role would: files that no volume lists. The last chunks of an undecodable block stay listed, and a node that a restore has not surveyed is skipped while its files may be needed.
- **Cost.** The process now opens that disk, which may be why the role was removed. So it does that only for a sweep, the disk fails no probe, and neither a wave, another sweep nor a shutdown waits for it.
- **Open.** A shard that cannot be rebuilt, for lack of a spare node or of sources, stays listed and is not punched. That would need audits and fences on a node that serves no shards, and has not been tried.
- **Tests.** `TestRebuiltShardsLeaveANodeWithoutItsStorageRole` failed before the second fix. `TestSweepSkipsUnservedShardsThatARestoreMayNeed` covers the exceptions.
  `TestCollectionFailsWhileANodeWithoutItsStorageRoleKeepsShardFiles` covers the report. Its file is outside the shard store, so its former expected failure showed nothing about the sweep.
  `TestCollectionPunchesAShardThatCannotLeaveANodeWithoutItsStorageRole` shows what is open, and is expected to fail. It searches the shard files of real processes for the objects' bytes.
  Its first version ran on a node that never reported its files, so a review found that it also failed in the fixed case.

**Closed** by [superblocks](../superblocks.md), which replace the mechanisms and tests above.
