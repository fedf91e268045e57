# F144: a restore trusted punched rows whose holes a copy had filled

- **Found by** a model-run test of the operator's tools.
- **Symptom.** After a backup and packing, the nodes' directories were copied with plain `tar`. The restore found nothing lost or moved, the release was accepted, and 60 of 60 objects were lost.
- **Cause.** The survey judged an extent's own row by its allocated blocks, so it sought no copy.
- **Fix.** The restore always reads the indexes of the unlisted packed rows. For each extent that they name, it has the old row verified in every file, and takes the copy if that row is impaired.
  Reading every checksum page instead would cost one seek per MiB of the cluster.
- **Cost.** The indexes are read twice, and each moved row that is still allocated costs a read per file.
- **A copy that the restore cannot read.** Its old row was not verified, so the release deleted the copy. The first fix scrubbed before the release only on evidence of missed files, or more than 3 missed nodes.
  That failed: nodes that joined after the backup are in no record while they are down, so a count of 0 to 3 missed nodes proves nothing.
  Now every release that finds no unreadable object waits for a scrub that was requested after the restore. An unreadable object then refuses the release, or lets the quarantine resume when such a node returns.
- **Its cost.** A release reads all data once, and waits for nodes that are down until they are repaired. If they cannot be, it needs `--abandon-unreadable`.
  Resuming the quarantine after every release instead of scrubbing was rejected: up to 3 listed nodes would still lose their chunks of the copy, which may be all of its redundancy.
- **A long wait.** Another restore, or a loss of moves, may begin a quarantine during the scrub. The release reads the map again, and refuses to end that one.
- **Tests.** `TestRestoreFindsMovedObjectsWhoseHolesACopyHasFilled`, `TestReleaseIsRefusedIfFilledHolesHideUnreadableCopies`, `TestFilledHolesHideNoCopyOnNodesThatReturnAfterTheRelease`,
  `TestFilledHolesHideNoCopyIfOneLaterNodeHasReturned`, `TestReleaseThatAwaitsItsScrubEndsNoLaterQuarantine`.
