# F770: the plan of a rebalance held up repair and `status`

- **Found by** a model-run test at scale.
- **How it showed.** After a rack of 120 nodes was added, `node rebalance --dry-run` took 20 ms per volume, and went on after the command had ended. No repair of the tablet began meanwhile. The site would have needed 45 minutes.
- **Cause.** `selectTarget` checked every node of the new rack for each slot. A volume in two cohorts listed and sorted all nodes. The plan held a slot of the control budget to its end, which the scheduler needs too, and ignored its caller's context.
- **Fix.** A rack that the checks refuse is refused once per slot, and a volume visits only the targets of its cohort. Shared volumes draw from the placement pool. `ControlBudget.RunPlan` leaves its slot every 2 ms, and ends with the call. The checks of a drain, of a stop and of a wave use it too.
- **Tests.** `TestPlanOfAVolumeDoesNotGrowWithTheNodeCount` counts allocated bytes: 11.5 MB per volume on 3,960 nodes before, 78 KB now. `TestPlanLeavesItsSlotToAComputationAndEndsWithItsContext` and `TestVisitOfEntriesEndsWithItsCallerOrItsTerm` cover the budget. In the original script the repair now begins 5.4 s after the kill, with a repair delay of 3 s.
- **Cost.** A plan waits for the scheduler's computations. The tablets still plan in sequence, at up to 0.2 ms per volume that moves: by extrapolation 1.5 minutes for a new rack at the site, of the command's 5.
