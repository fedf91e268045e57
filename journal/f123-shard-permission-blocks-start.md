# F123: one shard file without permission keeps its node from starting (open)

- **Found by** a model-run test of the fixes of disk errors.
- **Symptom.** The server exits with "permission denied", although a running one has such a shard rebuilt (F53). The error now names the file.
- **Cause.** The scan of the files at the start tolerates only errors that mean lost data.
- **Failed attempt.** With access errors tolerated, nodes whose files had the wrong owner started. A restore wrote off their intact rows, and the release of the quarantine deleted them.
  Tolerating only a minority of the files leaves the same loss for those files, so the change was undone. The restore's survey must first tell an inaccessible file from an empty one.
- **Tests.** `TestStoreOpensBesideShardFileWithoutPermission` is expected to fail. `TestStoreRefusesToOpenIfMostShardFilesLackPermission` fails with the first attempt.
