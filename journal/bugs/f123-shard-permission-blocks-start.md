# F123: one shard file without permission kept its node from starting

- **Found by** a model-run test of the fixes of disk errors.
- **Symptom.** The server exited with "permission denied", although a running one has such a shard rebuilt (F53).
- **Cause.** The scan of the files at the start tolerated only errors that mean lost data.
- **Failed attempt.** With access errors tolerated, nodes whose files had the wrong owner started. A restore wrote off their intact rows, and the release of the quarantine deleted them.
  That was a bug of the restore, [F132](f132-restore-ignores-unreadable-files.md), which running nodes had too.
- **Fix.** With F132 fixed, the scan tolerates access errors. It still refuses a directory in which over half of the files have one, and names a file: a `chown` is cheaper and safer than a rebuild of the node.
- **Cost.** The node's own count of used space omits such a file.
- **Tests.** `TestStoreOpensBesideShardFileWithoutPermission`, `TestStoreRefusesToOpenIfMostShardFilesLackPermission`.
