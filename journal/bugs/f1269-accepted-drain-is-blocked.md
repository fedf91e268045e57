# F1269: a drain that was accepted near the space limit was blocked (partly open)

- **Found by** a model-run test of the operator's tools.
- **Symptom.** 3 of 20 nodes of unequal capacity were drained after just enough deletions for the check to pass. `node drain --wait` failed with "the drain is blocked", in 4 of 4 runs. In 2 of them the drain then finished by itself.

## The false report (fixed)

- **Cause.** A target that has just become full refuses its lease, and the move counts as blocked until the map has that node's free space. The wait failed at the first such report.
- **Fix.** It uses the `BlockageTimer` of the waits for waves and rebalances. The script then passed 5 of 6 runs.
- **Cost.** A real blockage is reported 3 s later.
- **Test.** `TestWaitForDrainOutlastsABriefBlockage`.

## The real blockage (open for very short drains)

- **Cause.** Targets are chosen one volume at a time, and the nodes of the smaller racks fill first. A later volume then needs exactly those, since it has a shard on nearly all others. The check plans the same way, but in another order and with exact free space, so near the limit it can succeed where the drain does not.
  In one such run, 3 of the 17 remaining nodes were full, 4 had a shard of nearly every volume, and 4 volumes stayed. `node rebalance` freed 2 of them.
- **Effect.** Nothing is lost, and the remaining shards stay on the draining nodes at full redundancy. The drain continues once space is freed or added.

| Option | Outcome |
|---|---|
| Draw each target again by the square of its free space, wherever the spread over racks stays | Built, and run once. The check accepted 86 objects instead of 82, and that drain was blocked too. The check uses the same planner, so a better one only moves the limit |
| A margin in the check | Not built. It refuses the replacement of a full node by an equal one, which has one placement and always succeeds. It also does not cover another order of the volumes |
| Check each volume again without the nodes that the plan fills | Not built. It refuses that replacement too, and most of the drains that finish today |
| Let a blocked drain move another volume's shard off a full node | Not built. It would finish these drains, but needs a plan across volumes and tablets, which the drain does not have |

**Fix.** The drain leaves the last R (`reserved_space`) of the clients' space on each target to the volumes that have no equivalent other target. The check plans without that preference, so it accepts the same drains, and R is its margin.

A simulation deleted volumes from that layout until the check passed, and then moved them in a random order, with exact free space. These are the blocked drains of 60:

| Rule | 200 volumes | 1,200 volumes |
|---|---|---|
| Before | 25 | 13 |
| The check must pass in four orders | 8 | 3 |
| Both keep a margin of 2% | 14 | 13 |
| Only the drain keeps one of 10% | 7 | 0 |
| **Only the drain keeps one of 2%** | **0** | **0** |

On real processes, with a repair cap at which the drain takes about 30 s, 6 of 10 drains were blocked before, and 0 of 10 after.

- **What remains.** The margin is no proof, and it follows the free space in the map. Without that cap, the script's drain fills its margins of 400 KiB between two updates of the map: 6 of 12 were blocked before, and 4 of 12 after. Clients can take the space too.
  A lease at the limit of a split would enforce the margin. It was not built, because its refusals would delay ordinary drains, and could count as a blockage.
- **Cost.** Nothing unless a target is within its margin. Such a volume is placed twice, and may spread less evenly over racks, at the same tolerance. With all of 9,900 nodes within their margins, that takes 3 ms instead of 0.1, and the scheduler's classification skips it.
- **Tests.** `TestAcceptedDrainFinishesInAnotherOrder`, `TestDrainUsesItsMarginOnlyWithoutAnEquivalentTarget`, `TestDrainUsesTheMarginOfItsOnlyEquivalentTarget`. `test/openbugs/testdata/placement/f1269_*.py` is the expected failure.

## The lead: 507 after two accepted drains

It did not repeat in one run of two such drains, down to 15 nodes. From the code, it can: a drain may use all of the clients' space, and the check asks only that the stored data fits and that enough nodes remain. The cluster is then full, and `node drain --cancel` returns the drained space.
Requiring room for one further row would postpone the 507 by one write, so the check is unchanged. The margin leaves clients R on each target unless some volume needs it. A drain that needed splits did fill a cluster: [F1510](f1510-drain-check-omits-its-splits.md).
