# F121: a late builder wrote deleted bytes into pending parity

- **Found by** a model-run test of the fixes of F34 and F102.
- **Symptom.** Three nodes were stopped in a split. The wave was paused, objects were deleted, and the nodes continued. `gc --wait` succeeded while 4 parity files held deleted plain text.
- **Cause.** F102's fence covered only committed shards. A pending shard that has had all punches is not trimmed again before its commit.
- **Fix.** A node remembers the punched blocks of a pending shard, and refuses a job's write that includes one. The trim of a pending shard that missed a punch fences all blocks outside the live rows. The leader builds a refused batch again without the freed rows.
- **Rejected.** A trim in every collection needs a stored epoch, and misses a write that arrives after it.
- **Restarts.** The fence is in memory, and the first fix lost it when the target restarted. A pending shard that has been punched is now trimmed in each new epoch of its node, which removes what has arrived and raises the fence again. `gc --wait` waits for that.
  Trimming every pending shard would have stopped the jobs of each restarted target for nothing. See also [F136](f136-late-decode-rewrites-freed-row.md) and [F137](f137-late-write-recreates-deleted-shard.md).
- **Cost.** An epoch in the shard's entry. A node remembers the fences of its latest 32,768 shards.
- **Tests.** `TestLateJobCannotWriteFreedBlocksOfPendingShard` in `internal/storage`, and `TestPendingShardIsTrimmedAfterARestartOfItsNode` in `statemachine`.
