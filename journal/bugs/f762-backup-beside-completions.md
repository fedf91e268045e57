# F762: a backup fails while clients keep completing moved uploads (open)

- **Found by** a model-run test of backups, `backup_fails_while_moved_uploads_complete.py`, which is now in `test/openbugs`.
- **Cause.** A home whose snapshot precedes a completion is exported again. Its new snapshot has later completions, whose homes are then stale in turn.
- **Options, none built.** Exporting all tablets at once only shrinks the window to the skew of the calls. Refusing such completions for the whole backup breaks them for minutes.
  Holding them only while all snapshots are opened would work, but needs an export whose snapshot outlasts its first call, and pins those snapshots' space until the last is read.
