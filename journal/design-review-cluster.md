# Design review of the cluster layer (model-run)

A language model that wrote none of the code read the node operations, advice, backup and restore, the controller and the coordinator,
and the recent changes to `placement`, `storage`, `shardstore`, `rpc` and `tablet`. No person has reviewed the findings. It looked where features meet.

It found no path to data loss or to a wrong read. These suspicions were traced in the code, not tested, and proved wrong:

| Suspicion | Why it is safe |
|---|---|
| A build's cached piece meets a punched row | One worker runs both steps, and a rebalance only begins operations, by compare-and-swap |
| A merge retires parity on which a stop relies | The stop check ignores retiring shards, and retirement waits for nodes in maintenance |
| A sweep, audit or punch deletes data after a restore | All three check the quarantine, and the restore drops the records of pending deletions |
| A crash during the ingestion of a snapshot | The tables lie under a generation that one later write installs. Opening a replica deletes the others |

A search for duplicated blocks listed mostly imports and constants. No file of these packages has more than 400 lines.

## Fixed

| Finding | Evidence | Fix |
|---|---|---|
| A leader that was elected while the root had no quorum held every reservation without a bound, so PutObject had no answer | An independent checker saw it with 12 of 18 nodes paused. With the fix, 3 of 16 such rounds reached that state, and the slowest 503 took 7.9 s | Waiting calls fail with the leader's next failed attempt to read the map |
| `node remove --dead` within the repair delay counted no failure, even for a failed disk. Prompt operators would bias the advice towards weaker profiles | Failing test | The removed node keeps its reason for being down, unless it was drained |
| A tablet publishes a new member only after adding it. If that node was removed and purged meanwhile, the tablet never changed members again | Failing test of the map; the race was not reproduced | The publication returns the removed node's record to the map |
| A paced step ran on the map of before its wait. It could begin a build on a node that had been drained and purged, or repair a node that had returned | Code; the test came with the fix | The step is decided again after the wait |
| `maintenance start` went on after its maintenance had expired: it waited for volumes that kept opening, or allowed the stop | Code; the test came with the fix | It fails |
| The limit on nodes excluded for broken links counted draining nodes as spare, and could leave too few for a write | Failing test | It counts only nodes that take writes. The node count of a write, written twice, is now one function |
| While a removed node was rebuilt, the root summed all volumes by node every 5 s | Code | The pause grows by 25 ms per node of the cluster |
| systemd restarted a removed server without end | Known | It exits with 3, which the unit does not restart |
| A dry run omitted the moves that rack tolerance forces | Known. For 48 MiB from 6+3 to 4+1 it now adds 8 MiB to the minimum of 8 MiB written, and 16.1 MiB were measured | `forced_move_bytes`. The duration still omits them |
| A rebalance waited without end for a volume whose earlier operation could not finish, and `--wait` said only "0 volumes are moving" | Two failing tests | A move suspends a paused conversion, as a drain does. The root keeps the backlog of its latest pass, so `--wait` gives the reason without a pass of its own, and fails if all of it is blocked |
| A blocked wave stopped automatic advice for every cohort | Failing test | Advice starts a wave that keeps the blocked targets, and skips only the cohorts that those have yet to convert |
| The record of a node that a new disk replaced never left the map | Failing test | It moves to a table outside the map once its failure and repair are recorded. The old disk may still return, and continues its epochs |
| A maintenance expired by the root's clock, at a time from the administrator's | Code; the test came with the fix | The command sends a duration |
| A restore held 53 bytes for each shard file | Measured | [19 bytes](metadata-backup.md#speeding-up-the-restore) |

## Not fixed

| Finding | Why it stays |
|---|---|
| A tablet whose leader changes while the root has no quorum opens no volume and hands out no blocks | The root has 7 voters, so this takes 4 losses. Writes succeed in a test that kills both leaders and a third node at once. A map older than the previous leader's could revert its conversions |
| A rebalance pass sends the loads of all nodes to each tablet in turn | Planning costs more; see below. A tablet now returns only the loads that it has changed |

`go test ./internal/control/controller -run '^$' -bench RebalancePass`, once on a busy machine, for one tablet of 1,000 volumes among 4,000 nodes:

| Part of a pass | Cost |
|---|---|
| Encoding and decoding the loads | 2.7 ms, 112 kB |
| Planning 750 volumes that need no move | 19 ms |
| Planning the return of 250 shared volumes | 0.74 s; 1.12 s when each moved slot sorted all targets again |

By extrapolation, a pass over 1,000 tablets takes about 30 s, of which the loads are 3 s and 112 MB. A pass ends once it has begun one move per node,
so only the last passes and a dry run visit every tablet. The command's default timeout rose from 30 s to 5 minutes.

## Review of the commits after `847cefa`

This review was model-run too, by a model that wrote none of the code. It covered the request queue, the tablet roles, the bucket index, the rule cache,
drains across cohorts, the purge of replaced nodes, relayed recovery polls, log copies, the throttles and the faster restore. It found no loss of data and no wrong answer.
A cluster of 30 hosts with one role each served through faults and waves. [The check of the promises](promise-check.md) lists the changed tests.

| Finding | Evidence | Outcome |
|---|---|---|
| The request queue has no time limit, and sheds no load | A gateway with one thread on starved cores got 1,500 requests a second for 8 s. 6,121 of 11,429 had no complete answer after 90 s, and none got a 503. It recovered afterwards | Documented as a limit |
| A handover that only balances leaders stops the tablet's repairs for up to 2 minutes, and that host's handovers for slowness | Code. It takes a piece under a low cap | Fixed by `51152d6` |
| A read that waited for the disk throttle's mutex could get a negative weight, so that delayed reads raised the limit | Failing test | Fixed by `6016767` |
| The record of a replaced node is never deleted | Code | Stays: one small record per replaced disk |
