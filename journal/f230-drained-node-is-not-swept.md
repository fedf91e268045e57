# F230: a drained node that lost its storage role kept deleted bytes

- **Found by** a model-run test of the fix of [F138](f138-shard-files-without-storage-role.md).
- **Symptom.** After `node drain` and a restart as a gateway, deleted bytes stayed in the node's journal, and every `gc --wait` failed.
- **Cause.** The sweep required `HasLostStorageRole`. That flag serves the count of racks, and so is not set for a draining node.
- **Fix.** Draining nodes are swept too. The fix has no cost.
- **Open.** A node whose record shows neither is not swept, as after `node drain --cancel`, which a second model-run test has shown, or a role that was removed under an earlier release. `gc --wait` names it, and a start with the role sweeps it.
- **Test.** The case `drained` of `TestSweepSkipsUnservedShardsThatARestoreMayNeed`, which failed without the fix.
