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
