# The tails of waves and of `gc` at the site

## Problem

In the third run on 3,960 nodes, 90% of the tablets had finished a merge after 29 s, and the last after 126 s. For an uncapped split those times were 22 and 145 s, and for a capped one 97 and 156 s.
`gc` had not ended after 600 s, where the caps allow 82. Each tail belonged to the largest tablets: one had 251 volumes, and the median 10.

| Tail | Cause | Evidence |
|---|---|---|
| Waves | Two of 33 metadata servers were at the [budget's](control-budget.md) minimum of 8 turns a second. They led the largest tablets, and lost 17 and 45% of their time to the hypervisor | In the tails, 51 to 98% of the waits were for a turn |
| Split | The ramp begins 5 builds a second in a process, whatever its backlog | That tablet began its builds from second 18 to 70 |
| `gc` | A tablet preferred a range of the nodes by name as builders. With 132 tablets on 132 hosts that range was one host, with one cap | Hosts had 2 to 64 rows in progress, with a median of 8 |
| `gc` | A pass at its limit of moves did not notice a larger share until a move had ended. Its backlog omitted the running moves, so by then the share was gone | In a rehearsal, a tablet ran its 9 moves 4 at a time |

## Waves

| Change | Turns per volume: split, merge |
|---|---|
| Before. A sealed volume's worker took one before each decision, also the last, which finds no step | 4, 5 |
| A turn only for a step that exists. The step is decided again after the wait | 3, 3 |
| Up to 8 steps of one tablet that only swap a record share a turn, and so are proposed together | 1.25, 1.25 |

The ramp also divides its interval by the tablet's share of the backlog, as the pacer of retirements does.

The simulator has no steal time, so a temporary patch held the budget at 8 turns and the ramp at 5 builds a second. One tablet converts about 250 open volumes of one row on 60 nodes, each with a seal and an audit.
The three changes were measured only together. Times are virtual seconds, of three runs of each version, which ran side by side.

| | Before | After |
|---|---|---|
| Split | 223, 224, 224 | 79, 78, 79 |
| Merge | 256, 256, 259 | 80, 84, 84 |
| GET p99 in both, ms | 33 | 33 to 34 |
| PUT p50, ms | 41 to 43 | 58 to 70 |
| Packets in the busiest second of a metadata server: split; merge | 1,845 to 1,904; 1,631 to 1,780 | 1,997 to 2,184; 1,907 to 3,287 |

**The price is that an overloaded server does about three times the work per second,** for a third of the time. The simulator does not charge the CPU time of that work.
The PUT medians are of 8 to 26 requests each, and their rise was not traced. PUT p99 was 71 to 90 ms in both versions.

**Steal time.** The limit for clients aims at a delay of 250 microseconds, which no rate achieves beside a hypervisor. The meter now subtracts the recent steal time, as the [storage nodes' pacer](split-duration.md) does.
`TestStealTimeDoesNotLowerTheRate` is a model in which the work alone allows 63 turns a second:

| Stolen, in stalls of | 17%, 4 ms | 17%, 30 ms | 45%, 10 ms | 45%, 50 ms |
|---|---|---|---|---|
| Before | 9 | 33 | 8 | 11 |
| After | 68 | 65 | 66 | 63 |

That model assumes that the steal time does not depend on the machine's load. Under a CPU quota it does, and only the delay beyond it then lowers the rate.

## `gc`

The nodes of each host are now spread evenly over the list of builders, and a waiting pass reads its limit every 100 ms.
The figures are from the `gc` phase of `bench/site/rehearse.sh` with `--nodes-per-machine 6 --rate-factor 0.05 --buckets 4`, in alternating runs at a load average of 60 to 180. It moves 220 MiB on 17 hosts.

| Version | Seconds |
|---|---|
| Before | 76, 50, 75 |
| Builders on all hosts | 35, 33 |
| And the larger share at once | 31, 26, 25 |

The caps allow 6 s. One row takes that long by itself, because its builder first receives 12 MiB and then sends 15. With the handshakes, moves took 11 to 21 s.

| Not built | Why |
|---|---|
| A builder from the destination's nodes | It saves one write in 15, but the nodes of a tablet's only destination would receive 1.8 times as much |
| No second pass for the writes of the cutoff's own second, whose time is stored in whole seconds | Such a pass, inferred from its members, took 3 to 4 s in small tablets, beside the moves of the large ones |

## The ring and a rack's repair: nothing kept

Slots are evenly spaced on the ring, so with 33 racks the two that lie 11 racks from a lost one have a slot of each of its volumes. Each pass of 1,320 volumes has another order of the racks, and the site run has fewer than two passes.
Two variants divided the nodes among 30 rings with orders of their own. The figures are the maximum over the mean, for placements on the site's 3,960 nodes.

| | Volumes | Shared by two racks | Parity per host | Slots per node |
|---|---|---|---|---|
| One ring, as built | 2,100 | 2.29 | 1.13 | 1.01 |
| | 13,200 | 1.74 | 1.00 | 1.00 |
| | 132,000 | 1.24 | 1.00 | 1.00 |
| 30 rings, one after another | 2,100 | 1.33 | 1.01 | 1.26 |
| 30 rings, alternating | 2,100 | 1.27 | 1.15 | 1.13 |

The first variant puts the volumes that are open together on a fraction of the disks: half of them with 300 nodes. The second makes a part of a pass less even, which a split pays for: 27 slots on the busiest rack, for a mean of 20.
Both costs would remain at 60 PB, which has about a million volumes, and so the single ring's imbalance averages out. It matters only for little data.

## A small split in one bucket: nothing changed

`bench/compare.sh --measure cap` splits 4 GiB on 18 nodes. In one run each it took 50.9 s, and 40.7 s with 9f8698c. The busiest node reached 86 and 88% of its bound, so the difference is in the placement.

| | Volumes with the data | MiB that the sources send: least, mean, most |
|---|---|---|
| 9f8698c | 16 | 92, 114, 148 |
| Now | 4 | 85, 114, 172 |

The bucket's keys were hashed over 4 tablets and are now one range, whose tablet keeps 4 volumes open. Those have 24 source slots for 18 nodes, so 6 nodes send twice as much as the others.
This ends once the data fills several volumes. Letting a busy tablet open a whole pass of the ring, 6 volumes here, would even it out. That was not tried; it adds half-empty volumes to every small cluster.

## Wrong guesses

- That `gc` is slow because it needs several passes. The simulated scenario `site-gc`, whose tablets are equal, took one pass and 79.5 s with the old builders, where the caps allow 53.
- That a split ends with a queue of paced retirements. A priority that staggers the ends of the builds was written, and dropped before it was measured: a split of a nested code retires nothing.

## What stands in the way

- One leader runs all steps of its tablet. The largest tablet's retirements alone take 22 s at the pacer's highest rate, and each of its rows needs two turns. Leaders are balanced by count, not by volumes.
- A row is read completely before it is written, so `gc` lasts at least as long as its slowest move, and at a low cap all moves share the links and end late together.
