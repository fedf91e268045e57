# F251: a rebalance and a conversion undid each other without end

- **Found by** a model-run test of placement with two cohorts.
- **Symptom.** Cohorts a and b each had 4 hosts of 4 disks, in 2 racks. `convert --to 12+3 --cohort b` moved slots of each volume to a (6+3), and was then blocked
  by "mixed cohorts". `node rebalance` returned the slots and the merge moved them again: 241 and 310 moves of 13 volumes in 40 s. 12+2 did the same.
- **Cause.** A conversion that needed more hosts or racks was offered every node, also those whose policy overrides its target. The check of F116 covered only moves that
  a relocation would undo. A rebalance also ignored the host tolerance of a pending merge, so it could undo the merge's relocation while the merge had not begun.
- **Fix.** A conversion that lowers the tolerance is offered no node that would override its target (`overridesConversion`). A filter, unlike a refusal of the drawn slots,
  finds the nodes of a third cohort that allows the target. A rebalance keeps the host tolerance that a pending merge has and requires (`losesMergeHostTolerance`).
- **Rejected without a trial.** Checking hosts for every profile in `checkMovedSlots` would also block drains, which no merge undoes, and the return of shared volumes that no merge awaits.
- **Cost.** Such a conversion is accepted and then blocked with "too few hosts", "racks" or "nodes", until the cohort grows or the other one is converted too. A narrowed 3+3 volume stays at 3+3 meanwhile,
  where it used to become shared and reach 6+3. A shared volume with a pending merge may need another rebalance after the merge.
- **Test.** `TestConversionMovesNoSlotToACohortThatOverridesItsTarget`, `TestMergeMovesSlotsToTheCohortThatAllowsItsTarget`, `TestRebalanceKeepsTheHostToleranceOfAPendingMerge`.
