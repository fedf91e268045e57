# F230: a drained node that lost its storage role kept deleted bytes

- **Found by** a model-run test of the fix of [F138](f138-shard-files-without-storage-role.md).
- **Symptom.** After `node drain` and a restart as a gateway, deleted bytes stayed in the node's journal, and every `gc --wait` failed.
- **Cause.** The sweep required `HasLostStorageRole`. That flag serves the count of racks, and so is not set for a draining node.
- **First fix.** Draining nodes were swept too. That missed a node after `node drain --cancel`, as a second model-run test showed, and a role that was removed under an earlier release.
- **Fix.** The node's own report of files decides, and its record's history does not. A node that a restore awaits is still skipped.
  The old condition also protected a gateway that joined a new cluster with the files of the one before `init`. Such a node is now refused, as a storage node already was.
- **Cost.** That gateway serves only after its directory has been emptied, or the earlier metadata restored.
- **Limit.** The refusal misses a node that an earlier release has admitted. `root-lineage.json` then makes it refuse the sweep, but the first release wrote no such file.
- **Tests.** `TestRebuiltShardsLeaveANodeThatLostItsStorageRoleInACancelledDrain` and `TestNodeWithUnservedShardsOfAnEarlierClusterIsRefused` in `test`, and `TestSweepSkipsUnservedShardsThatARestoreMayNeed`. Each failed without the fix.
