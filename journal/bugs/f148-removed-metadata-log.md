# F148: metadata writes were acknowledged from a removed log

- **Found by** a model's reading of the code, in search of [F19](f19-unlinked-journal.md)'s kind.
- **Symptom.** After the write-ahead log, the manifest or the whole `metadata/` of a running server was removed or renamed, it went on acknowledging writes. A restart forgot them, or refused the directory.
- **Cause.** Pebble keeps its descriptors, and a sync of an unlinked file succeeds.
- **Fix.** Before each write to the log and after each sync, the host checks that the path leads to the open inode and is not truncated. If not, it flushes the database before it acknowledges anything.
  It stops if the manifest's path fails that check, which covers the directory.
- **Rejected.** Stopping for a missing log too. A job that deletes `*.log` on every server would then lose all unflushed writes, which are still in memory.
- **Cost.** Three `stat` calls per sync. The writes in a removed log are unprotected until the next sync, which is about 5 s away on an idle server.
- **Tests.** `TestWritesAfterRemovalOfTheLogSurviveARestart`, `TestHostStopsWithoutItsDirectoryOrManifest`.
