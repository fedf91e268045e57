# F53: `EACCES` caused neither a rebuild nor a disk check

**Found by** a model-run test of disks. A scrub retried one unreadable file without end, and `status` was healthy.

**Cause.** The error counted as transient.

**Fix.** `EACCES`, `EPERM`, `EISDIR` and `ELOOP` on a read, an audit or a punch mark the shard as damaged. `EACCES` also starts a disk check, which takes the node down if the directory is affected.

**Cost.** A wrong `chown` causes rebuilds even if it is undone.

**Test.** `TestShardWithoutPermissionIsRebuilt` and `TestNodeWithoutPermissionForItsDirectoryIsLost` in `test/crash`. One row of the table of error kinds in `shardstore/corruption_test.go` asserted the bug, and was changed.
