# F144: a restore trusted punched rows whose holes a copy had filled

- **Found by** a model-run test of the operator's tools.
- **Symptom.** After a backup and packing, the nodes' directories were copied with plain `tar`. The restore found nothing lost or moved, the release was accepted, and 60 of 60 objects were lost.
- **Cause.** The survey judged an extent's own row by its allocated blocks, so it sought no copy.
- **Fix.** The restore always reads the indexes of the unlisted packed rows. For each extent that they name, it has the old row verified in every file, and takes the copy if that row is impaired.
  Reading every checksum page instead would cost one seek per MiB of the cluster.
- **Cost.** The indexes are read twice, and each moved row that is still allocated costs a read per file.
- **A copy that the restore cannot read.** Its old row was not verified, so the release deleted the copy. If the restore may have missed a row, the release now waits for a scrub that was requested
  after the restore, and refuses if an object is then unreadable. That costs a full scrub, which waits for nodes that are down. Up to 3 missed nodes hide no row, and cause none.
- **What remains.** If all nodes of the copy joined after the backup, and none has registered before the release, nothing shows that it exists. Only a scrub before every release would find that.
  `TestFilledHolesHideNoCopyOnNodesThatReturnAfterTheRelease` is the expected failure.
- **Tests.** `TestRestoreFindsMovedObjectsWhoseHolesACopyHasFilled`, `TestReleaseIsRefusedIfFilledHolesHideUnreadableCopies`.
