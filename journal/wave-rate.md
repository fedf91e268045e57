# The rate of a capped split

## Problem

A capped split reached 56 to 64% of the sum of its caps. The figures are from `bench/simulate`, one run each unless a range is given. Two set-ups have a cap per node:
`split`, with 16 small volumes on 40 nodes at 1.25 MB/s, and 2 GB in 16 volumes on 18 nodes at 5 MB/s.

## The roofline

Headroom and bursts leave 97% of a cap of 5 MB/s. Sources send 6 of a split's 8 chunks, and placement fixes which. Building the rest costs a node 2 chunks sent and 5 received,
which is one degree of freedom for two directions. With few volumes per node, the busiest link therefore carries 1.15 to 1.25 times the mean.

Per-second counts of each link showed that the busiest ones were at 93 to 97% from the third second to the last but one. **So the receiving side and the pacer are not the bottleneck; the imbalance is.**
The start and the end cost about 3 s whatever the size.

## Changes

| Change | 40 nodes, s | 18 nodes, s |
|---|---|---|
| At the sum of the caps | 6.6 | 14.7 |
| Before | 20 to 22 | 22.7 |
| [Less headroom and smaller bursts](cap-accounting.md), with twice the dial rate from 2.4 MB/s on | 18.2 to 20.2 | 20.0 to 21.6 |
| And builders in random order | 14.7, 15.1 | |
| And [one cap per host](host-shares.md) of 4 nodes | 10.9 | |

A volume with fewer batches than builders gave its jobs to the lowest node IDs, and so did every other such volume. That was the tail of small volumes.
Repairs keep the old order: with random builders, the busiest second of a rack's repair had 39 to 44 handshakes per machine instead of 25, and 56 with twice the dial rate, which was reverted too.
A shared cap removes the imbalance between a host's nodes, and lets a last volume use whole hosts' caps: the last 1% of a split on 240 nodes took under 2 s instead of 9.

| No gain on 18 nodes | s |
|---|---|
| 12 batches instead of 6, and 2 jobs per builder | 21.6 |
| The same with batches of half the size | 22.7 |
| The same with three times the weight of served transfers | 21.8 |
| Buckets that save 100 ms | 21.5 |

With 64 volumes, 12 batches and all volumes active, the first seconds ran at 89 to 93% of the sum instead of 78 to 82%, but the wave ended no sooner.

## The estimate

`convert --dry-run` takes the larger of two times: all bytes at 82% of the sum of the caps, or 88% of shared ones, and the bytes that the busiest link must carry as a source or a target at 75% of its cap.
It adds 2.5 s and the time of one batch. The constants are fitted to the runs above, so they do not validate it. It knows nothing of disks or clients.

Two later runs were not used for the fit:

| | Estimate, s | Actual, s | Share of the sum of the caps |
|---|---|---|---|
| 3.5 GiB on 18 real processes at 5 MB/s each. The third release took 37.5 s beside it | 37.3 | 37.7 | 74% |
| 6 GB on 8 simulated hosts of 30 nodes, at 15 MB/s per host | 41.0 | 41.0 | 80%; 81 to 91% in each steady second |

**The target of 90% is missed for both whole waves,** and nodes with caps of their own gained nothing on real processes. The hosts' shares omit the 4% of the bytes that stay on a host, which count against its cap too.

## The bound of a placement

Placement fixes what a link sends as a source, S, and receives as a target, T. A link that builds B rows carries S + 2B and T + 5B, whether the builder is a source or a target.
In a time L it can therefore build min((L - S)/2, (L - T)/5) rows, and the least L at which all links together build every row is a bound for any choice of builders.
The dry run reports it as `min_duration_seconds`. It is 1 to 6% above the bytes divided by the sum of the caps.

Reading the other half of a stripe would give a second degree of freedom at the same network cost. It reads 9 chunks instead of 6, so it was not built.

## The second round

These set-ups have no clients to speak of, and fast machines. Each figure is one simulated run, and runs of one version differ by about 0.4 s.

| Set-up | Sum of the caps, s | Bound, s | Before, s | After, s | Share of the bound |
|---|---|---|---|---|---|
| 18 nodes with caps of their own of 5 MB/s, 3 GB | 22.2 | 23.4 | 30.5 | 28.0 | 77 to 84% |
| 20 hosts of 8 nodes at 4 MB/s per host, 4.5 GB | 37.4 | 39.7, then 38.6 | 51.5 | 48.3 | 77 to 80% |
| 16 hosts of 30 nodes at 15 MB/s per host, as in the site run, 12 GB | 33.3 | 34.7, then 33.6 | 43.3 | 39.8 | 80 to 84% |

**The ring.** Each volume advanced by one node on a ring that is ordered by rack. A pass has a third as many volumes as there are nodes, so an incomplete one put its parity on part of the racks.
In the site run, hosts wrote from 83 to 894 MiB in the split, around a mean of 480. A stride near the golden section spreads any run of volumes. The two lower bounds above are its gain.

**Admission.** A throwaway model of queues, with bursts but no windows, compared policies in seconds. Its figures are shares of the sum of the caps, for 18 nodes, for 20 hosts of 8, and for 45 hosts of 30.

| Policy | 18 nodes | 20 hosts | 45 hosts |
|---|---|---|---|
| Before: a batch weighs 8 transfers until it ends; 6 or 3 batches per node | 88 | 90.5 | 94.5 |
| Twice or four times the batches | 85 | 87 | 91 |
| Prefer the jobs whose nodes have the shortest queues | 86 | 89 | 93 |
| **A batch weighs its unfinished transfers** | 91.4 | | |
| **One batch per node** | 70 | 93 | 97 |
| And only 4 builders per volume, which halves the connections | | 90.6 | 96.4 |
| Without the priority that ends volumes together | 84 | 90.6 | 95.5 |

Wrong guesses: that more batches or a choice by queue length would help. Both raise the steady rate by draining the work of idle links first, and leave that of the busiest for the tail.
Hosts had too many batches, not too few: 90 of them queued 7 s of the link. The batches of a link are now divided among its nodes.

**Dials.** With 6 dials a second, a node with 6 batches waited 6 s for its connections. Ten times the rate, with the new ring, gave 29.0 instead of 30.5 s on 18 nodes, and the new admission then 28.0.
A conversion now dials once per 256 KiB of its cap, and the broker spaces the dials of a host. In the repair of one of 18 hosts with 30 disks, the busiest second has 94 handshakes per host instead of 143,
and the repair opens 1,933 connections instead of 3,589. In the split of the last row above those figures are 196 instead of 346, and 8,601 instead of 12,717.

**Packets.** Each handshake had two packets that only acknowledged. Without them `split` sends 62 packets per MiB instead of 67.

## What remains

| Loss at 15 MB/s per host | Points |
|---|---|
| Headroom, the part that members keep, half a burst, headers and control traffic | 3.5 |
| The window, and links that wait for each other | 7 |
| The slow start, and the last batches: 1 s each | 5 in a wave of 40 s |

No period of a second or more may exceed the cap, so a link can never make up for a gap. A receiver also counts a burst from its credit on, while the sender may be waiting for its own window.
Saturated senders therefore reach 96%, and their receivers 89 to 90%. The loss grows with the duration of a burst, so it is largest at low caps.

| Steady share on 18 nodes | Before the new admission | With it |
|---|---|---|
| No change | 83 | 87 |
| No window, which peaks at 120% of the cap | 87.5 | |
| Bursts of half the size, with 66 packets per MiB instead of 50 | 84.6 | |
| A bucket that is 5% faster, or 4 bursts deep | | 86.2, 87.4 |
| A sender's bucket that is 3.5% slower, or that pays for each wait for the window | | 86.5, 85.6 |

**The target of 90% is missed for whole waves of this length.** Only the steady part comes near it.

## The tail of a merge

In the site run, 99% of a merge's progress took 14 s, and the merge 80. The free space of the hosts shows 100 retirements a second, which is one per 300 ms on each of 33 servers.
Most servers had finished after 30 s, and the rest ran at the rate of one or two. The logs of that phase were not kept, so a large tablet is the inferred cause.
The servers now divide the same total rate by the tablets' backlogs, up to four times their own. Raising the total was rejected, because read p99 rose during that merge already.

The progress counted commits, which are not paced and free no space. It now counts retirements. That is no gain in speed.

## The seals of a split

A short split on hard disks sometimes moved 16 MB/s per disk instead of 35. Its 18 volumes were still open, audits on busy disks put the seals up to 300 ms apart, and the slow runs had both leaders on one server.
Wrong guess: the new admission, whose former limit changed nothing. The seals of a split now have a quarter of that interval.

## The second site run

One run each on 3,960 nodes, before and after the changes above except that of the seals. Much else changed between them, and so did the machines.

| | First run | Second run |
|---|---|---|
| Split, s | 109 | 100, against a bound of 70.2 and an estimate of 87.3 |
| Its share of the sum of the caps; from 10 to 90% of its bytes | 62%; 76% | 68%; 86% |
| MiB that a host wrote in it | 83 to 894 | 337 to 637 |
| Merges, s | 80, 89 | 41, 41 |
| Split through a rack loss, s | 139 | 164 |

The split had sent 99% after about 82 s. The rest took 8 s more, and in the last 8 s almost nothing was sent. The split with the rack loss had sent 98% after 126 s, and then almost nothing for 16 s.
**Both tails remain, and their cause is unknown,** because the logs of those phases were not kept. No host was late by itself in the first of them.
Candidates are volumes that wait for a seal while rows are moved into them, and the rule that a wave ends only while no tablet deletes a file, also for compaction.
