# F801: the rebalance of a second cohort ended the first, whose `--wait` succeeded

- **Found by** a model-run test of placement. Two leads of the same kind came from reading.
- **How it showed.** `node rebalance --cohort a --wait` exited with 0 after `node rebalance --cohort b`, with most moves not made. `--stop --cohort b` stopped all cohorts. `--wait` succeeded although the volumes of a paused merge had not moved.
- **Cause.** Each request replaced the stored one, and the client waited for whichever was stored. The planner reported a volume with held old parity as needing no move.
- **Fix.** A request adds its cohorts to the running rebalance, or removes them, which aborts only their moves. A finished rebalance keeps its cohorts. A client whose cohorts the record lacks plans them, and fails if moves remain.
  A volume with held parity that should move is blocked, with the pause as its reason. Its moves do not enter the balance, so other volumes make them where they can.
- **Tests.** `TestCohortsJoinAndLeaveARebalanceSeparately`, `TestStopOfOneCohortAbortsOnlyItsMoves`, and `TestRebalanceIsBlockedByVolumeOfPausedMerge`, which replaces a test that required the silent skip.
- **Cost.** `--wait` also waited for the cohorts that had joined, until F1401. If a rebalance finishes, another starts before the client's next poll, and later writes have made the nodes uneven, `--wait` fails. No format has changed.
