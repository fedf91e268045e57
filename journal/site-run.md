# The script of the site run

## Question

Does the present engine meet its targets on 3,960 storage nodes with cores of their own, with listings, deletes and background packing? One machine cannot say:
`BenchmarkSite` at that size needs about 14 cores for 300 requests a second, and the site sends 2,240. The run costs 8 core-hours a minute, so it must not need a second attempt.

## Options

| Option | Verdict |
|---|---|
| One `bench run` per phase, as in `bench/cohort.sh` | Rejected. The gateways need a barrier, each phase starts with cold connections, and a stall between two phases goes unseen |
| Clients that run throughout, and a report that assigns each request to a phase by its time | Chosen. It needs clocks that agree within a second, and `bench run --samples`, because percentiles per second cannot be combined |
| `status`, `bench check` and the phases on a gateway | Rejected. Parsing the status of 4,000 nodes would delay that gateway's client, so they have a machine of their own |
| One split, with the rack loss | Rejected. Its share of the cap includes the repair delay, so a split without faults comes first |

## Rehearsals

`bench/site/rehearse.sh`, on 32 vCPUs with a load average of 60 to 200, so the times say little.

- With exactly 12 metadata servers, `wait healthy` never returned after the rack loss: no server could replace the lost voter. `deploy` now refuses such a layout.
- With 200 Mbit/s per machine, `gc` took 136 s for 0.3 GiB. For the last 70 s only 4 or 5 rows were moving, at about 20 s each. The cause was not traced.
- Splits of 1.7 GiB reached 62 and 64% of the cap, and 72 and 78% from 10 to 90% of their bytes.
- With 510 nodes, 30 to a machine, a split of 3 GiB took 15 s at 54% of the cap. The two merges took 13 and 17 s, of which 5 and 12 s followed 99% of their progress.
- In each, `status` had unknowns in the rack loss, in 1 to 3 calls. The report counts those as incomplete.

## The first run

67c10fa on 174 machines; [the figures](scale-figures.md#the-second-site-run). Nothing collapsed. The access logs were not fetched, so the analysis has the clients' latencies, each machine's CPU use per second, and one profile per role and phase.

A LIST of 10 keys had the p99 of a GET, so the tail is in the metadata. The first guess was the hypervisor, which took 10 to 57% from a quarter of the metadata servers, and the plan was to move leaders off those.
Windows of 5 s, without the gateways that were themselves starved, refuted it:

| Correlation of the logarithm of | With the metadata machines' CPU use | With their steal time | With the storage machines' CPU use |
|---|---|---|---|
| LIST p50 | 0.86 | 0.28 | 0.54 |
| GET p99 | 0.68 | 0.01 | 0.54 |

GET p99 was about 60 ms below 39% of CPU, 70 up to 43%, 80 to 95 up to 48%, and 130 above. A server's process used only a third of its machine's busy time, and the tunnel presumably the rest.
So the cost of background work is in packets, which the [budget](control-budget.md) hardly sees, and it has to stay below about 4% of a machine.

| Cause | Evidence | Change |
|---|---|---|
| Late lookups go to all 12 members | `answerQuorumRead` took 0.03 s of 20 without a wave, 0.19 in waves and 0.40 in `gc`. All ordinary calls took 0.16 | The delay is also a quantile over all tablets, for 3% at any load. In a model with lognormal latencies the old rule hedged 9% |
| Each build committed its progress and asked a quorum every 5 s, without a turn | By count, up to 480 commits a second beside the clients' 120 | 50 a second in the cluster, and no quorum for the read |
| Each step began with a quorum read | By reading | None. Its own commit or read confirms the leader |
| At the start of `gc`, every tablet freed 256 records at once. The first page of a scan takes no turn, and a server votes in 48 tablets | LIST p50 rose from 11 to 200 ms for 3 s, and PUTs took up to 8 s. Applying entries took 1.0 s more | 64 records per transaction, each with a turn |
| A sweep asked every tablet once per 32 nodes | By count, 12,000 quorum reads | Once per 128 nodes at this tablet count |
| Each background pass and each version of the map visited all nodes | `hasEnoughNodes` and `ListRootWitnesses` took up to 0.5 s of 20 | Both are cached |
| A young wave polled all tablets up to 100 times a second | `getSummary` 0.14 s, and `trackWave` 0.41 on the root | Once a second at this size |
| The root's leader shared its host with four object tablets | Its process used 43 to 76% of a core, and another's 25 to 38%. In a rehearsal, its host was the slowest call of 32 of the 50 slowest reads in waves | It counts as 6 leaders at this size |
| `status` gave each node 0.35 s | 38 of its 54 incomplete calls lacked only nodes | [A second probe](status-at-size.md#status-in-a-rack-loss) |

No change was measured by itself: one machine has neither that tunnel nor the cores. A fixed ceiling on the turns was rejected, because the merge already ran at about twice the budget's floor.
Handshakes took 0.26 s of 20 in each wave, and are unchanged.

`gc` took 442 s because a move took 35 to 90 s, about what a node's own cap of 0.5 MB/s allows, and it needs several passes. It compacted 24 GiB, mostly of volumes that seals had left less than half full (inferred).
The 130 moves of its last 150 s were the ordinary packing of the clients' PUTs. 239 warnings about packing were destinations that a wave had sealed, which is no failure and no longer logged.

## The elections of the local benchmark

`BenchmarkSite` had 11 elections in its load phase, in two runs. In the second, each followed a planned handover. Handovers now log their cause.
In the rehearsal, all that occurred without a fault had the cause `balance`: the first leaders are random, and a host accepts leaders from 30 s after its start.

## The second run

Question: do those changes, the cheaper commits and the new order of the ring bring read p99 within 1.25 times the baseline, and the split to 90% of its cap?
None could be measured on one machine, where the tunnel's cost per packet and the imbalance of 132 hosts are absent.

It ran on 435cf87, on other machines of the same sizes. p99 in ms of the median gateway, first run and second run:

| Phase | Seconds | GET | LIST | PUT | Bare TCP | Metadata CPU, % |
|---|---|---|---|---|---|---|
| Baseline | 60, 60 | 69, 48 | 70, 46 | 202, 132 | 43, 39 | 37, 33 |
| Packing | 84, 71 | 73, 65 | 82, 56 | 306, 164 | 42, 48 | 40, 37 |
| `gc` | 442, 572 | 109, 125 | 171, 132 | 422, 297 | 45, 51 | 41, 37 |
| Baseline | 61, 60 | 73, 97 | 74, 97 | 155, 156 | 34, 36 | 37, 33 |
| Split | 113, 102 | 122, 148 | 147, 158 | 497, 380 | 50, 54 | 47, 41 |
| Merge | 83, 42 | 127, 63 | 126, 59 | 415, 177 | 47, 36 | 45, 44 |
| Rack loss | 141, 166 | 135, 145 | 180, 137 | 489, 429 | 49, 63 | 49, 44 |
| Merge | 92, 44 | 114, 68 | 140, 59 | 380, 322 | 43, 32 | 45, 44 |

The answer is no to both. One run of each does not separate the changes from the machines.

- Better: merges take half the time at half the p99, with tails of 4 to 5 s instead of 34 to 66. Loading the small objects took 19 to 23 s instead of 46 to 52. Incomplete calls of `status` fell from 54 of 449 to 9 of 338.
  The PUTs of 4 to 8 s on all gateways at the start of `gc` are gone.
- The split reached 68% of the cap instead of 62%, and 86% instead of 76% from 10 to 90% of its bytes. The dry run had planned 87 s, and at least 70; it took 100, of which 14 followed 99%.
- Worse: `gc` took 130 s longer, the rack loss 25 s longer, and read p99 rose in `gc`, the second baseline and both splits.

**One slow leader sets the p99.** In the second baseline and the split, one metadata server was the slowest call of 74 and 73% of the slowest 1% of the reads. It did not lead the root.
It was 43 and 57% busy, and the hypervisor took another 31 and 21%. In the merges it was 65 and 68% busy, with 4% stolen, and p99 was 63 and 68 ms.
So the first run's conclusion, that the tail follows the mean CPU use and not the steal time, was too general: the mean over 33 servers hides one server, and one server answers 3% of the lookups.
Nothing reacted to it. A handover for a slow host looks at syncs and timers, not at the latency that gateways see, and quorum reads are now limited to 3% of the lookups, which is about that server's share.
That limit may have caused the regression; it was not tested. Untried: move leaders away from a server whose calls are slow for most gateways, and take the hedge's delay from the other servers' calls.

**Two gateways fell behind.** Their slowest reads spent 1.6 s (`gc`) and 7.3 s (rack loss) in the gateway's queue, in the mean. Their bare TCP p99 was 157 to 652 ms in those phases, against 51 and 63 on the median gateway,
so their tunnels were probably saturated. A gateway sends and receives 35,000 segments a second for 280 requests.
