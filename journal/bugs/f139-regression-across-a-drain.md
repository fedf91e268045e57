# F139: metadata that regressed across a drain deleted the only current shards

- **Found by** a model's reading of the fix of K1.
- **Symptom.** A sole voter returned with a disk from before the drain of 4 nodes. A later restore found an older object's row lost.
- **Cause.** Only packing and compaction counted in the lineage. The repair of the listed, deleted shards issued the numbers of their copies again, so those were no longer spared as never issued, and no record could list them.
- **Fix.** Each commit that replaces a data shard adds its bytes to the lineage. The quarantine of a regression covers all files, also in a sweep or a deletion that was under way.
  While it lasts, new shard numbers have bit 23 set, so that a restore can list the lost files beside them.
- **Not counted.** Changes of parity alone. The regressed record then still lists every data shard, and repair rebuilds its parity. Counting them would add a write of the root and a synced file per node to each conversion.
- **Cost.** That write and those files for each repaired or drained volume. After a regression no space is freed until a restore or a release.
- **Test.** `TestObjectsSurviveRollbackOfADrain`.
