# F1402: `rebalance --wait` succeeded after its cohort was stopped

- **Found by** a model-run test of the fixes of waves, drains and rebalances.
- **How it showed.** With cohort b still running, the wait for a exited with 0 just after `--stop --cohort a`, and no shard had moved.
- **Cause.** The wait plans a cohort that the rebalance lacks. That plan counted the moves in progress as done, although their abort was due.
- **Fix.** The usage of the nodes and the plan ignore a move for which `planner.IsRebalanceMoveStopped` holds, which is also the condition of its abort. That corrects `--dry-run` and the report of `--stop` too.
- **Test.** `TestPlanOmitsOnlyTheMovesOfARunningRebalance`.
- **Cost.** None.
