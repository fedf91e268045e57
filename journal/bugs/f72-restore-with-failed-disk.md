# F72: one failed disk aborted a restore

- **Found by** a model-run test of backup and restore.
- **Symptom.** With `EIO` on one of 18 running storage nodes, the restore failed after it had claimed the metadata servers, so the operator had to empty them again.
- **Cause.** The first write to a node's disk was that of the restore epoch, to all nodes at once. An error in listing a node's shards was fatal too.
- **Fix.** The inspection of a node checks its disk and rehearses that write. A node that fails it, or the listing, counts as missing. The metadata servers get the epoch last, so a disk that fails in between leaves them usable.
- **What remains.** A node that fails permanently while the tablets are being restored still interrupts the restore. [F196](f196-outage-during-restore.md) covers short outages.
- **Cost.** One synced write per node.
- **Test.** `TestRestoreCountsNodesWithFailedDisksAsMissing`.
