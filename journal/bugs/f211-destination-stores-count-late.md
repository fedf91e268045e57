# F211: old copies were punched before the destination had stored the count of moved bytes

- **Found by** a model's reading of the fix of [K1](k01-regression-across-a-move.md).
- **Symptom.** A move's old copy was punched, all nodes lost power, and a sole voter returned with an older disk. Before a source node had answered a probe, the destination nodes admitted the deletion of the only copy.
  It needs regressed metadata, and a destination that shares few nodes with the source. No wrong bytes were returned.
- **Cause.** Only the source nodes stored the count before a punch. The root learned it at that punch, and a probe took it to the destination, which stored it up to 10 s later. A garbage delay did not shorten that window.
- **Fix.** Before a tablet frees old copies, it confirms its lineage and sends a punch without ranges to the nodes of each packed volume that has not been audited since its seal. It retries if more calls fail than the volume has parities.
  The step derives the destinations from the records, so it also covers the moves of an earlier leader. A drain needs none, because its retirement audits the new shards first.
- **Rejected.** A call after each move costs a write of the root and a synced file per node for every row. A call before each punch would not cover the sweep of a deleted volume.
- **Cost.** Those calls and files once per garbage delay while a tablet has old copies, and once per pass of `gc`. Such a tablet frees no garbage while it cannot reach the root, or more than 3 nodes of a destination that are up.
- **What remains.** A destination node that is down, or cannot write the file, stores the count after a later probe.
- **Test.** `TestDestinationOfAMoveDefendsItsRowsAfterAPowerLoss`, which failed in 5 of 5 runs before.
