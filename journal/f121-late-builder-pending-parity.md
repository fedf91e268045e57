# F121: a late builder wrote deleted bytes into pending parity

- **Found by** a model-run test of the fixes of F34 and F102.
- **Symptom.** Three nodes were stopped in a split. The wave was paused, objects were deleted, and the nodes continued. `gc --wait` succeeded while 4 parity files held deleted plain text.
- **Cause.** F102's fence covered only committed shards. A pending shard that has had all punches is not trimmed again before its commit.
- **Fix.** A node remembers the punched blocks of a pending shard, and refuses a job's write that includes one. The trim of a pending shard that missed a punch fences all blocks outside the live rows. The leader builds a refused batch again without the freed rows.
- **Rejected.** A trim in every collection needs a stored epoch, and misses a write that arrives after it.
- **Cost.** The fence is in memory, for 32,768 shards. If the target restarts while the builder is still stopped, the late write is not refused, and its bytes stay until the wave finishes or is cancelled. That case follows from the code and was not run.
- **Test.** `TestLateJobCannotWriteFreedBlocksOfPendingShard` in `internal/storage`.
