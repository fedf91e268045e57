# F132: a restore wrote off rows whose newer files it could not read

- **Found by** a model's reading of the code, after the first attempt at F123.
- **Symptom.** Shards were drained or objects packed after a backup, and the new files gave `EACCES` or `EIO` during the restore. It counted their rows as lost. `release-quarantine` succeeded, which frees those intact files.
- **Cause.** The survey treated an unreadable file like one on a missing node only if the backup listed it. The search for moved copies took a failed read for a torn row. Neither left evidence for the release.
  `EMFILE` was not affected: it fails the restore.
- **Fix.** Every unreadable file counts as a possible holder of its volume's rows, and the command names its node. Such a file, a failed read of allocated blocks in the search,
  and a file whose number the record has for another role or node all make the release refuse while an object is unreadable.
- **Cost.** A torn row can cause that refusal too. Moved copies need a second restore once their files are readable.
- **Tests.** `TestRestoreKeepsRowsWhoseDrainedFilesAreInaccessible`, `TestReleaseIsRefusedIfRestoreCouldNotReadMovedCopies`.
