# F1562: `rebalance --wait` failed because another cohort was blocked

- **Found by** a model-run test of the operator's tools.
- **Symptom.** With a node of cohort a in maintenance, the wait for a failed after 3 s, and named a blocked volume of cohort b.
- **Cause.** The blockage came from the root's backlog of all cohorts, in which a cohort that awaits a node may have no volume.
- **Fix.** A blockage counts only while the wait's own cohorts have volumes to move, by the remainder of [F1561](f1561-stopped-rebalance-succeeds-beside-a-maintenance.md). Its 3 s start when they get some, so the root's pass from before the node's return cannot fail the wait.
- **Cost.** None.
- **Test.** `TestRebalanceWaitForACohortWithAnAwaitedNode`.
