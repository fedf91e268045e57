# F276: the sweeps of a node without the storage role kept using an empty mount point

- **Found by** a model-run test of the fix of [F264](f264-late-mount-hides-unserved-shards.md).
- **Symptom.** The node started with data in `journal/`, 12 s before its `shards/` was mounted. Files with deleted bytes stayed, and `gc --wait` exited with 1, until a restart.
- **Cause.** The journal made the node report files, so a sweep opened the store on the mount point. The store lists by path, but deletes through its directory descriptor, where a missing file is no error.
- **Fix.** Before each call, `SweepService` closes and reopens a store whose shard or journal directory is detached. It keeps its `LineageGuard`, whose head may be unsaved.
  A node with the storage role needs no change: it reports itself down while its shard directory is detached.
- **Cost.** Four `stat` calls per call of a sweep.
- **Unchanged.** An open on an empty mount point discards the journal's records, because replay takes a missing shard file for a deleted one. After a power loss, their blocks then need a repair.
- **Test.** `TestSweepServiceReopensADirectoryThatIsMountedAfterItsFirstCall` failed before, for both directories.
