# K20: a full cluster did not repair a rack of 3%

- **Found by** a model-run test of space, `full_cluster_does_not_repair_a_rack.py`.
- **Symptom.** 33 nodes in 33 racks were filled until writes got 507, and one was lost. Over half of its volumes stayed blocked.
- **Cause.** Repair had half of a reserve of 2%, and needs a 32nd of what each node stores.
- **Fix.** With the default reserve, clients and splits also leave a 33rd of the space that shards can use. Repair thus has 4% of a node, or 3.2% of one that shares its disk with metadata.
- **Rejected.** A default reserve of 8%: splits would stop at 16%, the mark for metadata would quadruple, and a file system that other files have filled to 92% would take no write.
  A share that follows the largest rack: a cluster of 6 racks would lose a sixth of its capacity.
- **Cost.** Clients can fill 95% of a disk instead of 98%, and splits 93% instead of 96%. A cluster that is fuller at its upgrade answers 507 until space is freed or added.
- **What remains.** A loss of over 4% of a full cluster waits for space. `TestFullClusterRepairsBeyondItsReserves` is still an expected failure.
  So is `test/openbugs/testdata/placement/k20_*.py`.
- **Test.** `TestDefaultReserveHoldsTheRepairOfARack`.

## Larger losses (open)

18 nodes in 6 racks were filled until writes got 507, at 92% of their capacity, and three were killed. Each column is one run.

| | A rack, at 12+3 | Nodes of three racks, at 6+3 |
|---|---|---|
| Reads, deletes and `gc` | All succeed | All succeed |
| Writes | 507 | 507 |
| Data that tolerates 0, 1, 2 and 3 further losses | 27%, 53%, 2%, 18% | 8%, 52%, 20%, 20% |
| After the deletion of 10% | 0%, 9%, 38%, 53% | 0%, 12%, 19%, 69% |
| After the deletion of 25% | Healthy, and writes succeed | Healthy, and writes succeed |

`status` reports the blocked repairs and their cause. They resume by themselves, the most endangered first.
The 15 remaining nodes must hold what 18 did, so no repair can finish unless clients had left a sixth of the space. No default was changed:

| Option | Why not |
|---|---|
| Let repair use the reserve, and refuse writes | It does. The remaining 1% belongs to the metadata |
| A reserve that follows the largest rack, or 3 nodes | This cluster would refuse writes from 82%, so an upgrade would stop the writes of a fuller one. The share would also follow the rack names, so a typing error could stop all writes. With 15 nodes at 12+3 it would be wasted, because no spare node exists |
| That reserve only for new clusters | It needs a stored setting, and its delivery to each node's space account. It leaves the upgraded clusters as they are |
| Rebuild one shard of each volume first | It would spread the reserve over more of the endangered data, but reads a volume up to three times, and finishes no repair. Not built |
