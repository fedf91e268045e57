# F123: one shard file without permission kept its node from starting

- **Found by** a model-run test of the fixes of disk errors.
- **Symptom.** The server exited with "permission denied", although a running one has such a shard rebuilt (F53).
- **Cause.** The scan of the files at the start tolerated only errors that mean lost data.
- **Fix.** It tolerates the same errors of a single file as a read does, and logs the shard.
- **Test.** `TestStoreOpensBesideShardFileWithoutPermission`, which failed before.
