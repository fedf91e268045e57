# L9: data was placed for a moved node's recorded rack

- **Found by** a model's [review of the limits](../review-of-limits.md), and a model-run test of an omitted `node confirm` ([F741](f741-selection-of-nodes.md)).
- **Symptom.** After a node had moved into another rack, new stripes had 4 chunks there, and `wait healthy` succeeded. Nothing ever repaired the existing ones.
- **Cause.** The record and the file disagree, and either may be the mistake. The placement trusted the record.
- **Fix.** From level 5 on, the node counts as down, with the reason `rack conflict`. That is safe under both racks, and uses the state of a node with a broken link: its volumes are sealed, conversions and `wait healthy` wait,
  reads and repairs use it as a last resort, and its shards are rebuilt after the repair delay. The registration records the state together with the labels, so the node is never up with them.
  It still gets its protection record, so `node confirm` returns only once a restore cannot undo it.
  Only a file that joins two recorded racks is a conflict. New names for all racks, or a division of one, keep the recorded protection, and stop nothing.

| Option | Why not |
|---|---|
| Obey the file | A typing error then causes the same loss, and converts data |
| Only keep writes off the node | Merges and repairs of its volumes would still count its recorded rack, and existing volumes would stay exposed |
| Place for both racks | It was [built](f229-restore-undoes-confirmation.md), and needed a rule in each planner |
| Make the server exit | Its restarts would restart the repair delay, and a mistake in all files would take the root that must confirm |

- **Cost.** A moved node is out of service until its confirmation, so a procedure must confirm before it waits for health. A confirmation that comes after the repair delay has cost a rebuild.
  `upgrade finalize` is refused while it would mark a node down. The root's leader visits all nodes twice after each change of one.
- **Limit.** A stripe that the move itself has given 4 chunks in a rack has them until its repair or relocation. `status` is degraded meanwhile.
- **Tests.** `TestWritesSurviveTheRackOfAnUnconfirmedNode`, `TestShardsOfAnUnconfirmedNodeAreRebuilt`, `TestRackConflicts`, `TestFinalizationIsRefusedBesideARackConflict`.
  The three scripts of [F737](f737-writes-to-unprotected-volumes.md) run `wait healthy` before the confirmation, which was this bug. That of F738 now times out there. The two of F737 have no data by then, and pass.
  The manual of 275d141b does not prescribe that order: it says to run `node confirm` after the node's start. Its loop that restarts every node does wait for health, so the changelog tells those who move racks with it to confirm first.
  The replacements wait until `status` shows `unconfirmed rack`, instead of that `wait healthy`, and all three pass. No open volume uses a node with a conflict, so F737 itself is now shown only by its Go tests.
- **Regressions.** [F1181](f1181-no-root-witness.md) and [F1182](f1182-partly-confirmed-rack.md).
