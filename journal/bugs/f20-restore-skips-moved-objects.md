# F20: a restore lost moved objects whose former nodes were gone

- **Found by** a model-run test of backup and restore.
- **Symptom.** After a backup, packing, and the removal of the 4 nodes of a staged row, the restore reported no lost row, and the row's objects got 503. The release then deleted their packed copies.
- **Cause.** One estimate decided both whether a row is lost and whether its copy is sought. It assumes that missing nodes hold the row, so a row on missing nodes alone looked intact.
- **Fix.** A copy is also sought if the nodes that answered cannot decode the row. Two other things passed for evidence of a punch, and no longer do: a file with a device error
  now counts like a missing node, and one hole of a row is verified by its checksum before the row is written off, because file systems may store zeros as holes.
- **Rejected.** Seeking every row below full tolerance among the answering nodes selects nearly all rows of a small cluster with one missing node.
- **Cost.** One call for each lost row whose volume still has files.
- **Tests.** `TestRestoreFindsMovedObjectWhoseFormerNodesAreMissing`, `TestOnlyPunchedBlocksAreEvidenceOfALostRow`.
