# F137: a late write created a deleted shard again

- **Found by** model-run tests of partitions, in which a write that TCP had delayed reached a node after the collection. The cause is from a model's reading of the code.
- **Symptom.** Deleted bytes were on a node after `gc --wait`, until the next sweep.
- **Cause.** Only the deletion of a shard raises its fence. A node that is down gets no deletions, a restart forgets them, and the sweep that follows both deletes only files that exist.
- **Fix.** Each write carries the generation of its target in the sender's map, which grows at each restart and return. A sweep announces the current generation before it lists the files. From then on, an earlier write cannot create a file.
  A lease creates the file of a pending shard, so that its jobs continue across a restart. A gateway that is still writing its row repeats a refused write under the node's generation, so a stale map refuses no client.
- **Rejected.** Keeping the deletion records of nodes that are down, or closing old connections: neither covers a paused builder and a restart. Durable fences need a sync and free space for each deletion.
- **Cost.** A call per sweep, and a few bytes per write. A move that overlaps the return of a target may be repeated.
- **Tests.** `TestLateWriteCannotRecreateADeletedShard` in `test/crash`; `TestJobOfAnEarlierGenerationWritesOnlyReservedShards` and `TestGatewayWithAStaleMapCreatesShards` in `internal/storage`.
