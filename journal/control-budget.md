# One budget for control work

## Problem

On 3,960 nodes, one `gc` gave a read p99 of 0.6 to 1 s, and 160 to 220 ms even without [its handovers](handovers.md). Each tablet limited only itself, so 132 tablets ran about 1,500 moves at once.
Steps had a fixed rate of 50 per core and second, which was too high beside clients and too low on an idle cluster.

The local reproduction has 12 metadata servers with `GOMAXPROCS=1` on 4 cores, 48 tablets and 462 storage nodes on tmpfs. `gc --wait` packs 30,000 objects of 7 KiB, in 2,200 volumes with chunks of 8 KiB,
beside 150 open-loop GET/s. "Equal" has three servers per core, and "unequal" has 5, 5, 1 and 1. The storage nodes and the client shared 24 other cores with unrelated tests, at a load average of 1 to 89.
"p99" is the median and the maximum of the per-second p99. Each row is one run.

## Changes

The rows of each layout are cumulative.

| Layout | Version | `gc` | Handovers; other elections | GET p99, ms |
|---|---|---|---|---|
| Unequal | 9f8698c | 114 s | 224; 40 | 62; 2,337 |
| | New balancer | 101 s | 5; 1 | 548; 1,622 |
| | Budget, probes and reads, as below | 68 s | 1; 0 | 169; 1,733 |
| | Two limits (chosen) | 108 s | 7; 0 | 65; 517 |
| Equal | 9f8698c, twice | 52, 57 s | 28; 21 and 7; 13 | 998; 1,909 in the second |
| | Balancer, budget, and fewer probes | over 120 s | 8; 0 | 35; 803 |
| | No quorum for a pass's reads | 73 s | 2; 0 | 38; 319 |
| | The same with a target of 0.6 ms | 70 s | 0; 0 | 70; 471 |
| | Two limits (chosen), load average 80 | 92 s | 1; 0 | 45; 557 |

In the 10 s after the chosen version's `gc`, no second had a p99 above 33 ms. 9f8698c made another 44 handovers then on unequal cores, and its `status` lacked half of the data.
**The price is a `gc` that takes about 1.7 times as long beside clients** on equal cores. The worst second still has about 0.5 s, which was not traced.

- **The budget alone left the cores 90% busy at its minimum rate,** with a p99 of 66 and 125 ms in the first 25 s. A lower target did not help (163 ms). The profile showed router probes at 19%, without the cost of answering them:
  a query that waits for its turn looks like a failed leader, so its router probed all 12 members. While the leader answers, it now probes one other member per round, which left 10%.
  All runs here also had only two probes in the first round. That delayed a failover, so the first round now reaches all members again. Its cost was not measured.
- **A move asked a quorum at least twice before its two commits,** and once more each second. The commits validate all of that.
- **One limit with a slow start was wrong for small waves.** An uncapped merge took 0.50 to 0.62 s instead of 0.26 to 0.33 s. The strict limit now applies only while clients call.

| Uncapped wave without clients, three alternating runs | 9f8698c, s | Chosen, s |
|---|---|---|
| Split of 1.5 GiB, 18 nodes on 4 cores | 1.63, 1.74, 1.77 | 1.54, 1.62, 1.52 |
| Its merge | 0.23, 0.28, 0.31 | 0.23, 0.27, 0.29 |
| Split with volumes of 48 MiB | 3.16, 2.45, 2.17 | 2.10, 2.12, 2.10 |
| Its merge | 0.91, 1.01, 0.63 | 0.54, 0.54, 0.50 |
| Split with volumes of 12 MiB | 1.89, 1.63, 1.67 | **2.40, 2.06, 2.41** |
| Its merge | 0.57, 0.45, 0.46 | **0.98, 0.90, 1.02** |
| Split of the reproduction's 2,205 volumes | 43.2, 27.6, 28.3 | 8.9, 8.4, 9.3 |

A volume of 12 MiB now holds one row, where a reservation used to overfill it with four. The larger number of volumes probably explains those two rows; it was not counted.

## Options that were not built

| Option | Why not |
|---|---|
| Charge each task its CPU time | Go has no CPU time per goroutine, and most of a commit's cost is on the followers |
| A number of concurrent moves per process | A capped move lasts a minute and uses no CPU meanwhile, so any small number would idle the storage nodes. The per-tablet window therefore stays, as a share of those nodes |
| Slots held during commits | A tablet without a quorum would hold them |
| The raw scheduling delay | Other programs would hold an idle process at the minimum rate |

## Compaction without deletions

That `gc` on 3,960 nodes compacted 29 GiB, and had 9,400 volumes at its peak for 2,018 at its end. The code has three causes. Their shares in that run are unknown.

1. Each gateway held up to four reservations of four rows per tablet, in volumes of 11 rows. By estimate a third of all reserved rows stayed unused, so many volumes were sealed less than half full.
   A reservation for full rows now has at most a 64th of a volume, or one row. The reproduction's data was written by 9f8698c, so its 12 MiB of compaction cannot show the gain.
2. Each handover discarded the running moves, whose reserved blocks used up packed volumes. A planned handover now waits for them. In `TestPlannedHandoverMovesNoRowTwiceAndAddsNoWork`, 3 rows take 3 volumes instead of 6.
3. Each new leader took its own time as the request's cutoff, and so selected the sparse volumes of its predecessors and all later writes. The cutoff is now stored. Without that, the test has a fourth volume.

`gc` still merges the open volumes that it seals while they are less than half full, and a crash still discards the running moves. Adopting those would put each member list into the log twice.
