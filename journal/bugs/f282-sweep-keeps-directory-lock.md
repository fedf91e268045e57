# F282: a sweep kept the lock of an unmounted disk

- **Found by** a model-run test of the fix of [F277](f277-second-node-sweeps-a-shared-directory.md), which had caused it.
- **Symptom.** The disk of a stopped storage node was also mounted at `shards/` of a running node without the storage role. Even after `umount -l`, the storage node exited at each start until the other node restarted.
- **Cause.** The sweep's store locks the directory, and `SweepService` closed a detached store only in its next call. No call follows once the node reports no shard files.
- **Fix.** A timer closes the store 1 s after the last call. The lineage guard and the fence outlive the store. A shutdown does not wait for the timer's close.
- **Cost.** A call after an idle second opens the store again, which reads the size of every shard file.
- **Limit.** While the second mount exists and a sweep uses it, the storage node cannot start.
- **Test.** `TestIdleSweepServiceReleasesTheDirectoryLock` failed before.
