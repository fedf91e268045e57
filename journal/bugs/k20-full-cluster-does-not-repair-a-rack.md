# K20: a full cluster did not repair a rack of 3%

- **Found by** a model-run test of space, `full_cluster_does_not_repair_a_rack.py`.
- **Symptom.** 33 nodes in 33 racks were filled until writes got 507, and one was lost. Over half of its volumes stayed blocked.
- **Cause.** Repair had half of a reserve of 2%, and needs a 32nd of what each node stores.
- **Fix.** With the default reserve, clients and splits also leave a 33rd of the space that shards can use. Repair thus has 4% of a node, or 3.2% of one that shares its disk with metadata.
- **Rejected.** A default reserve of 8%: splits would stop at 16%, the mark for metadata would quadruple, and a file system that other files have filled to 92% would take no write.
  A share that follows the largest rack: a cluster of 6 racks would lose a sixth of its capacity.
- **Cost.** Clients can fill 95% of a disk instead of 98%, and splits 93% instead of 96%. A cluster that is fuller at its upgrade answers 507 until space is freed or added.
- **What remains.** A loss of over 4% of a full cluster waits for space. `TestFullClusterRepairsBeyondItsReserves` is still an expected failure.
- **Test.** `TestDefaultReserveHoldsTheRepairOfARack`.
