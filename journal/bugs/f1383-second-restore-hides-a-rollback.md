# F1383: a restore hid the rollback of one from before the upgrade

- **Found by** a model-run test of [F808](f808-usage-lacks-restored-traffic.md)'s fix: a restore at level 4, `upgrade finalize`, a backup and its restore.
- **Symptom.** `usage` no longer warned of the traffic that the first restore had discarded.
- **Cause.** The entry of level 4 was derived from `Config.Restore`, which the next restore replaced.
- **Fix.** `Config.SetRestore` stores that entry first.
- **Cost.** Its end is unknown, so later reports keep the warning.
- **Test.** `TestRestoreKeepsTheRollbackFromBeforeLevel5`.
