# F123: one shard file without permission kept its node from starting

- **Found by** a model-run test of the fixes of disk errors.
- **Symptom.** The server exited with "permission denied", although a running one has such a shard rebuilt (F53).
- **Cause.** The scan of the files at the start tolerated only errors that mean lost data.
- **Fix.** It tolerates the same errors of a single file as a read does, and logs the shard.
- **Failed attempt.** With any number tolerated, nodes whose files all had the wrong owner started, and a restore wrote off every row. The start is refused if over half are inaccessible.
- **Tests.** `TestStoreOpensBesideShardFileWithoutPermission` and `TestStoreRefusesToOpenIfMostShardFilesLackPermission`, which both failed before.
