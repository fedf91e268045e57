# F1401: `rebalance --wait` failed because another cohort was blocked

- **Found by** a model-run test of the fixes of waves, drains and rebalances.
- **How it showed.** All moves of cohort a had finished, a pause blocked those of b, and `node rebalance --cohort a --wait` exited with 1.
- **Cause.** The root reports one backlog for all cohorts, and the wait tested only that.
- **Fix.** While the rebalance has other cohorts, the wait applies the root's criterion to its own: no planned move, no running move and no awaited node. It then succeeds, whether the others are running, blocked or waiting. A backlog for each cohort would have changed three calls.
- **Test.** `TestCohortsJoinAndLeaveARebalanceSeparately`.
- **Cost.** Such a wait runs dry runs for at most a tenth of its time, so it can end ten of their durations late. The running moves are counted for all cohorts, so it also waits while another cohort has one, and an operation of any kind changes the bytes of its own nodes.
