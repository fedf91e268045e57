# F1560: the restore of a level-4 backup hid an earlier rollback

- **Found by** a model-run test of the operator's tools: a restore at level 4, a backup, `upgrade finalize`, and the restore of that backup.
- **Symptom.** `usage` listed only the second rollback.
- **Cause.** [F1383](f1383-second-restore-hides-a-rollback.md)'s fix tested the backup's active level. The restore raises only the required level, and the root activates it afterwards.
- **Fix.** The restore and the root both test the required level, in `Config.RecordsRollbacks`. No binary that would drop the field can join at that level.
- **Cost.** None.
- **Test.** `TestRestoreOfALevel4BackupKeepsItsRollbackAfterTheFinalization`.
