# F144: a restore trusted punched rows whose holes a copy had filled

- **Found by** a model-run test of the operator's tools.
- **Symptom.** After a backup and packing, the nodes' directories were copied with plain `tar`. The restore found nothing lost or moved, the release was accepted, and 60 of 60 objects were lost.
- **Cause.** The survey judged an extent's own row by its allocated blocks, so it sought no copy.
- **Fix.** The restore always reads the indexes of the unlisted packed rows. For each extent that they name, it has the old row verified in every file, and takes the copy if that row is impaired.
  Reading every checksum page instead would cost one seek per MiB of the cluster.
- **Cost.** The indexes are read twice, and each moved row that is still allocated costs a read per file.
- **What remains.** A filled row whose copy is not found, because it was deleted or too many of its files are missing or unreadable, counts as healthy until a read or a scrub reaches it.
  The release is then accepted. `TestReleaseIsRefusedIfFilledHolesHideUnreadableCopies` is the expected failure.
- **Test.** `TestRestoreFindsMovedObjectsWhoseHolesACopyHasFilled`.
