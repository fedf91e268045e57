# Read latency during a wave

## Problem

With the first [disk throttle](disk-throttle.md), read p99 rose from 8 ms to 134 ms during waves, also on tmpfs. Closer to the peak rate
the cluster collapsed: the p50 grew to several seconds and stayed there.

All runs below are 18 processes on one 32-vCPU virtual machine whose speed varied with its host, with 4 GiB of mixed objects, 90% gets, and alternating splits
and merges at the default cap. Its closed-loop peak was 3,200 to 4,200 requests/s. Most rows are single runs of 7 to 20 s, so only large differences count.

## Four causes

| Evidence | Cause | Change |
|---|---|---|
| The minimum of 10% of an SSD's time is above the network cap, and the delay was outside the shard read | The throttle could neither see the delay nor act on it | Gateways report their last read's latency to each node. The minimum is one slice per 80 ms. A wave starts at that minimum while clients read |
| In a profile of the collapse, TLS handshakes had 14% of all CPU time, and scans of goroutine stacks 5% | Each call without an idle connection dialed. A stall of 100 ms is thousands of calls | Calls queue for the next free connection, with at most 2 dials at once per peer |
| Puts timed out after 30 s, and the logs had 348 seals and 223 relocations without any fault | Writes avoided every node that a read had found late. Each new set of suspects opened a volume, which sealed another, which made every gateway drop all its reservations and ask again, once per row | Only writes steer writes, and not when over a fifth of the nodes are slow. Rows share a running reservation call |
| The p99 was high only in the first second of each split, with 40% of the cores idle | All nodes started their first pieces at once, before the first slice reached the throttle | A node that is backing off spreads the starts of its pieces |

| State | Requests/s | Get p99 without a wave, ms | With waves, ms | Put p99 with waves, ms |
|---|---|---|---|---|
| Before | 2,000 | 42 | 345 | 2,642 |
| Reported latency and a lower minimum | 3,000 | 27, 28 | 648, 9,306 | 3,740, 10,732 |
| And the connection queue | 2,500 | 44 | 214 | 293 of 2,253 timed out |
| And stable write placement (32 seals, no relocation) | 2,500 | 54, 49 | 457, 177 | 580, 423 |
| The same at half of the peak | 1,600 | 39 | 119 | 282 |

In the last row, the seconds of a running split had a p99 of 24 to 43 ms, and the first second of each split about 200 ms. The fourth change was
measured by itself, alternately, in runs of 7 s at 1,600 requests/s with a split from second 3:

| | Get p99 of the run, ms | Of the split's first second, ms | Split of 4 GiB, s |
|---|---|---|---|
| Without | 190, 241 | 293, 372 | 6.8, 8.0 |
| Starts spread | 54, 70 | 65, 123 | 10.3, 9.4 |

## Wrong guesses

- Too few processors per node, or garbage collections of a heap that grows tenfold. With `GOMAXPROCS=6` the first second had a p99 of 238 ms, and with `GOGC=400` of 213 ms.
- That the baseline can be sampled between a node's own slices. Nodes that share processors delay each other's reads then too, so it rose with the wave.
  It now moves only while the node has no background I/O, or is at its minimum.
- Balancing at 1 delayed read in 100, with steps of 10% in the baseline: 37.6 ms on the simulated hard disk at 90 reads/s, where 1.5 times is 35.9 ms.
  With 1 in 150 and 5%, the p99 at 5, 30 and 90 reads/s is 12.8, 16.2 and 33.7 ms, and the wave moves 6.2, 13.9 and 25.2 MB/s.

## Left

The first second of a split still has a high p99. A trace shows every node syncing its journal for the audits of the volumes that were just sealed; that
and the handshakes of the admission calls are not paced. The gateway's report covers the chunk reads, but not the metadata lookup.

## The queue's first version livelocked a cold start

A dial stopped counting as concurrent after 250 ms, and was abandoned once its callers had left. When 18 nodes started at once on 2 cores, every handshake outlasted
both: dials had 45% of the CPU, and no tablet had a leader after 3 minutes. Now a handshake always runs to its end, and the 250 ms double with each slow dial, up
to 2 s. The same cluster was healthy 3 s after its start.
