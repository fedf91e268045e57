# F277: a second node deleted the files of a shard directory that was mounted twice

- **Found by** a model-run test of the fix of [F264](f264-late-mount-hides-unserved-shards.md), which had widened it: before, the second node had to restart.
- **Symptom.** The disks of 4 running storage nodes were also mounted at `shards/` of nodes without the storage role. All objects were unreadable 15 s later.
- **Cause.** The sweep took the files for copies. The check of [F270](f270-sweep-deletes-only-copy.md) cannot tell, because the original is the same file. Only the node's directory had a lock.
- **Fix.** A store takes an exclusive `flock` on its shard and journal directories. That needs no file, and holds through bind mounts and symbolic links.
- **Limit.** The lock is local to a machine. The supported file systems are too.
- **Tests.** `TestSecondStoreCannotOpenADirectoryUnderAnotherPath` failed before. Two tests that opened a second store beside the first now close the first.
