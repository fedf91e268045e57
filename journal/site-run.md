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

67c10fa on 174 machines; [the figures](../docs/scaling.md#the-site-run). Nothing collapsed. The access logs were not fetched, so the analysis has the clients' latencies, each machine's CPU use per second, and one profile per role and phase.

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
