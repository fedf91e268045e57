# F534: the last volume of a split made no progress for over three minutes (candidates removed, cause unconfirmed)

- **Found by** the 30-minute fault run on 40a74f1d, in round 69 of the `nested` basis. The `separate` run passed its 91 rounds. The machine's load average was about 170.
- **What happened.** A second into a split, two nodes were killed and returned with empty disks, and a third with an old one. The first two led tablets, and had just begun conversions.
  `wait healthy` took 51 s. `convert --wait` then reported `running, 97% of 234 MiB done, 1 volume remaining` from second 84 of the wave until the test's timeout, at second 294.
- **What was not affected.** The leaders ran other volumes' steps meanwhile, and the last lines of the logs show no failed step. The run ended before its final checks, so that cluster's history and objects were not verified.
- **Not traced.** The test deleted its directory, and printed only the last lines of each log. The volume and its step are unknown.
- **Candidates, by reading.** None is confirmed, and none is known to be new.
  - A batch waits for a source or target that was replaced. It would have failed after `progressTimeout`, 5 minutes, which is just after the test gave up.
  - A job waits in the queue of a node whose load has not fallen. A queued job has no timeout, and one that holds an interrupted batch's inputs is not given to another node.
- **Changes since the last passing run,** 6d15f5d, that touch this path: shared turns of the budget (cb89b953), tokens of storage nodes (cfdc9a1e), and the limiter's decay (d5af4f64). Reading the first and the last found no wait without an end.
- **Not reproduced** in 49 further rounds with only empty-disk and mixed faults, on four clusters. No round waited for 45 s.

## A shorter stall, with logs

A model-run test with 18 storage nodes, kills and pauses, constant deletions and `--garbage-delay 2s` saw two splits of one tablet take 45 s and 39 s. Whether that is the same bug is unknown. There are no stacks, and neither a `Build` step nor a `Punch` that leaves the record unchanged is logged.

| Second | Event |
|---|---|
| 0, 7 | The two splits begin. The leader changes at 3 |
| 7 to 11 | Five other splits of the tablet commit. No other split commits in the cluster until 45 |
| 10 to 23 | A rack with three storage nodes restarts. Another storage node is paused twice, for 4.6 s in all |
| 8, 28, 38 | The volumes have logged punches |
| 28 to 31 | Both are audited, 16 s after the restarted nodes have registered |
| 31 to 45 | No storage node has a fault, and none logs a new slowdown. The leader logs no failed step of either volume in its whole term |
| 45 | The leader and two storage nodes are killed. The new leader commits one split 0.4 s after its election, and the other after an audit, 1.1 s after it |

- **Against the earlier candidates.** Both volumes ran other steps during the stall, so no worker waited for one batch throughout. Commits so soon after the election, with two storage nodes dead, suggest that both builds were complete or nearly so. That fits neither a stuck job nor one at the pacer's floor.
- **A new candidate, by reading.** `Decide` ranks `Punch` above `Build` and `Commit`. A punch stops the jobs, and runs in another pool, so each change between the two needs a pass of the scheduler and a turn of the control budget, after which the step is decided again. If the volume has newly freed rows by then, the worker ends without a step. Under constant deletions and a slow budget that can repeat, and logs nothing. The silent retry of a conflict in `runWorker` is not ruled out.

## The candidates (with L24)

| Candidate | Result | Test |
|---|---|---|
| Punches starve a conversion | Confirmed. When each punch freed another row, a split ended only after all 52 objects of its volume were deleted. Now it ends after 9 to 13 | `TestSplitFinishesUnderConstantDeletions`, `TestConstantDeletionsStarveNeitherAConversionNorItsPunches` |
| The last job waits in a queue without a bound | Confirmed in the driver's simulation, with and without an interrupted batch's inputs. Only the end of a job made a builder idle | `TestStalledJobMovesToABuilderWithoutAJob` |
| A node's `NotFound` or `Conflict` is repeated at once, and never logged | Confirmed by reading. It is now a failure, with a backoff, a log line and a reason in `status` | `TestRefusalOfAStorageNodeIsAFailure` |
| A batch waits 5 minutes for a replaced node | Not confirmed. The repair's Abort cancels the jobs, and a Wait does after 10 s. Nothing was changed | `TestSplitGoesOnAfterASourceAndATargetReturnEmpty` |

- **Punches.** After one that has left no earlier freed row, the volume's next step is decided as if it had none. That lapses if the next pass has no worker for the step, so a punch never waits for a full pool.
  Ranking the other steps above `Punch` would have made it wait for hours in a wave.
- **Jobs.** After a minute without progress, builders without a job take over the queued ones. The timeout doubles with each stall. Letting a loaded node always start one batch was rejected, because it builds on the bottleneck.
- **Cost.** A second punch waits for one other step, which for a build is about 5 s and its running batches. A batch that moves with its inputs reads them again.
- **The fault run** now saves the status, the stacks and the logs of all nodes after any failure, and then verifies its objects and histories.
- **Unknown.** Which of these, if any, caused the first stall. The shorter one fits the first.
