# F254: `init` accepted seeds with an earlier cluster's shard files (partly open)

- **Found by** a model-run test of the fix of [F230](f230-drained-node-is-not-swept.md), which extended it to seeds without the storage role.
- **Symptom.** The seeds had kept only `shards/`. Once the new cluster had reused a volume ID, `gc` deleted 10 of 10 earlier files. No lost object was shown, because a restore was refused without those seeds' identities too.
- **Cause.** A node is recognized as foreign only by its identity file, and refuses a foreign root only by its lineage file.
- **Fix.** `init` refuses a seed that has never joined and reports unserved shards. A node now looks for those before it answers a probe.
- **Cost.** A node without the storage role lists `shards/` before it starts.
- **Open.** A node with the storage role does not report whether it has files, so that case needs a change of the protocol. No fix was tried.
- **Tests.** `TestInitRefusesASeedWithUnservedShards` failed before. `TestInitRefusesAStorageSeedWithEarlierShards` is expected to fail.
