# F1561: `rebalance --wait` succeeded for a stopped cohort with a node in maintenance

- **Found by** a model-run test of the operator's tools.
- **Symptom.** While cohort b went on, the wait for a exited with 0 after `--stop --cohort a`, and no shard had moved.
- **Cause.** The wait judged its cohorts in three places, by different criteria. The one for a stopped cohort only planned, and a plan omits the nodes that are out of service.
- **Fix.** `getRebalanceRemainder` gives the awaited nodes, the planned moves and the running moves of the wait's cohorts. The end, the stop and the [blockage](f1562-rebalance-wait-fails-for-another-cohort.md) all follow from it.
- **Cost.** The map does not record why a cohort has left the rebalance. If it has finished, another cohort starts and one of its nodes goes down, all between two polls, the wait reports a stop.
- **Test.** `TestRebalanceWaitForACohortWithAnAwaitedNode`.
