# F297: a restore listed the files of a removed node

- **Found by** a model-run test of the operator's tools.
- **Symptom.** A node that had been removed with `--dead` before the backup booted during a restore. A repair then never finished, `wait healthy` timed out,
  and `object damaged --unreadable` listed readable objects, which the manual says to delete.
- **Cause.** The survey counted the node's stale files as holders of rows that had since been collected, and added them as retiring shards. The restored cluster refuses that node, so it could never read them.
- **Fix.** The command reads the removed nodes from the backup's root, and drops them and their announcements before the survey. It refuses a removed seed before it changes anything.
- **No copy is lost.** The result is that of a restore with the node powered off. The cluster could never use its files, and nothing deletes them.
  A shard that a volume still lists there counts as one on a missing node, which the survey assumes to hold the row. A backup from before the removal still uses the node.
- **Cost.** None.
- **Tests.** `TestRestoreIgnoresNodeThatWasRemovedBeforeTheBackup`, which failed before, and `TestRemovedSeedIsRefused`.
