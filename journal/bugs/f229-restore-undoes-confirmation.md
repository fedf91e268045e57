# F229: a restore undid a later `node confirm`, and with it the rack tolerance

- **Found by** a model-run test of changes of the topology between a backup and its restore.
- **Symptom.** The node had the rack of the backup again, so new rows had 4 chunks in its real rack. `status` warned, but `wait healthy` succeeded.
- **Cause.** Only the root records a confirmation. The restore sees a backup with rack A and a node that is configured with rack B.
  It sees exactly that, too, if B is a mistake that nobody has confirmed. The real rack is B in the first case, and A in the second.
- **Fix.** In a cluster that has been restored, such a rack is *disputed*, and both count. Other clusters are unchanged.
  - A new volume omits the nodes that could overfill either rack, and is narrower if need be. The reported racks must give the tolerance that their confirmation would keep, so one name for all nodes refuses nothing.
  - A conversion, drain, rebalance or relocation waits if it would lower the tolerance by the reported racks. While that is lower than by the recorded ones, retiring shards stay.
  - `status` reports a problem, so `wait healthy` waits for `node confirm` or a corrected file.
- **Cost.** Until then writes can take more space, and are refused if no stripe suits both sets of racks. This holds for every later change of a rack, because the map does not tell when a label appeared.
- **Limits.** A repair never waits for racks, and uses the recorded ones, as do tablet replicas. The cluster is not healthy meanwhile, and the confirmation relocates both.
  If no stripe fits with each node counted in both of its racks, placement assumes that all reported racks are real or none is.

| Option | Why not |
|---|---|
| Confirm during the restore | If B is a mistake, it causes the same loss, relocates existing shards by a false rack, and removes the warning |
| Narrow the policy as if confirmed | Placement still uses rack A, and may put 3 more chunks of a stripe in rack B |
| Refuse the restore | A wrong label would block the recovery, and it could not be confirmed without a root |
| Avoid every such node, as in maintenance | New names for all racks would refuse all writes |
| Draw a placement, check it, and otherwise select nodes greedily | Built. With random labels on 3 racks and one rack down, it needlessly refused 14% of the cases. The varying cost of its layouts once opened a volume for each of 150 reservations |

The final version had 4,500 random relabelings of 5 layouts, each with and without a rack down. It refused 7, all with a rack down, and an exhaustive search found no stripe for them.

**Tests.** `TestWritesAfterARestoreSurviveARackThatWasConfirmedSinceTheBackup`, and `disputedracks_test.go` in the controller and its state machine.
