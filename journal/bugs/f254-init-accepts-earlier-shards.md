# F254: a new cluster accepted nodes that had kept only an earlier cluster's shard files

- **Found by** a model-run test of the fix of [F230](f230-drained-node-is-not-swept.md), which extended it to seeds without the storage role.
- **Symptom.** The seeds had kept only `shards/`, and `init` accepted them. Once the new cluster had reused a volume ID, `gc` deleted 10 of 10 earlier files. No lost object was shown, because a restore was refused without those seeds' identities too.
  The new cluster also admitted such a node that was no seed, with or without the storage role.
- **Cause.** A node was recognized as foreign only by its identity file, and refuses a foreign root only by its lineage file.
- **Fix.** `init` refuses a seed that has never joined and reports unserved shards. That first missed storage nodes, which never sent the report. Now they send it until their first registration, if they have started with shard or journal data.
  The root refuses to register such a node too, unless the map lists its name. That exception is for a node of this cluster that has lost its identity file.
- **Also fixed.** The report of a refused node reached `status` and failed every `gc --wait`. Only the reports of listed nodes count now.
  A restored cluster first admitted any node. Now it exempts only one that has joined under its ID, because no backup can list the shards of a new ID.
- **Rejected.** The node cannot refuse by itself, at its start: it cannot tell a new cluster from its own, or from one that is being restored.
- **Cost.** A node without the storage role, or one that has never joined, lists `shards/` before it starts. A node of this cluster that has lost its identity file and has a new name joins only after its directory has been emptied.
- **Limits.** Shard files do not name their cluster. So earlier files are still swept if they appear under the name of a node of the new cluster, for example on a disk that is mounted after the node has joined.
  A restore admits any node that it reaches, and a restored cluster any that has kept its identity file, because either may have joined after the backup. The refusal needs this release on the node and on the root's leader.
- **Tests.** `TestInitRefusesASeedWithUnservedShards`, `TestInitRefusesAStorageSeedWithEarlierShards` and `TestNodeWithOnlyShardsOfAnEarlierClusterIsRefused` failed before. `TestNodeWithOnlyShardsOfThisClusterRejoinsUnderItsName` covers the exception.
  `TestRestoredClusterRefusesANodeWithShardsOfAnEarlierCluster` failed before too. `TestEarlierShardsThatAreMountedAfterTheRegistrationAreNotSwept` shows the first limit, and is expected to fail.

**Closed** by [superblocks](../superblocks.md), which replace the mechanisms and tests above.
