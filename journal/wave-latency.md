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

## Long turns on few processors

The p99 was then 50 and 72 ms. A temporary patch logged every phase of a get that took over 10 ms. The cores were only 55 to 65% busy, and of 2,998 slow data fetches
only 123 had a shard read over 5 ms. Lookups were slow about as often, mostly in the read index round. The nodes' own timers were late, those of another process rarely:
reads waited for one of a node's 2 Go processors. Execution traces showed what held them. Each row is one run of 14 to 18 s at about 2,200 requests/s.

| Evidence | Change | By itself |
|---|---|---|
| A piece of 4 MiB per shard decrypts and multiplies 36 MiB at once; 1.2 million page faults in 18 s | A node that is backing off builds 512 KiB per shard at a time. Admission bounds its pieces, which replaces the spread starts, whose wait could outlast a ticket | p99 from 82.9 to 25.7 ms; split of 4 GiB from 7.9 to 8.9 s |
| The seconds with 240 simultaneous audits had a p99 of 26 to 54 ms | Seals and retirements are 150 ms apart | From 25.7 to 18.4 ms; merge from 1.1 to 1.9 s |
| `fdatasync` and direct writes kept their processor for up to 14 ms, until the runtime's monitor noticed | `blockingio` releases it first | Timers over 5 ms late: from 223 and 280 to 28 and 18 (141 on a busy host). The host's noise hid the effect on the p99 |
| Creating a socket took 38 and 45 ms, presumably while Linux doubled the descriptor table | A server grows the table at its start | Absent from the next trace; no effect on the p99 was measurable |
| A stall of one follower cost its tablet's lookups 8 ms | The other members are asked after 2 ms | Rounds over 10 ms from 598 to 211; p99 from 27.2 to 22.1 ms |

[All five together](earlier-performance.md#read-latency) give 13.6 to 18.5 ms. Those runs waited 17 to 99 vCPU-seconds for the host, and the two earlier ones 173 and 244.

Tried and left out, because single runs showed no clear gain: a random delay of each node's first ticket, lookups on the connections of the chunk reads, a slow start
after 1 s without slices, parts of 256 KiB (15.7 ms), and slower increases of the limit (13.4 ms at under half of the rate). Holding the wave at its minimum gave
10.9 ms against 7.1 ms without it, so the seals alone use up the factor of 1.5 in a run of 14 s. `GOMAXPROCS=4` gave 20.0 instead of 27.2 ms, but treats the symptom of the third row.

## Left

The slowest seconds are still those with seals and audits, each of which can checkpoint a node's journal. Their pacing applies without clients too.
The gateway's report covers the chunk reads, but not the metadata lookup.

## The queue's first version livelocked a cold start

A dial stopped counting as concurrent after 250 ms, and was abandoned once its callers had left. When 18 nodes started at once on 2 cores, every handshake outlasted
both: dials had 45% of the CPU, and no tablet had a leader after 3 minutes. Now a handshake always runs to its end, and the 250 ms double with each slow dial, up
to 2 s. The same cluster was healthy 3 s after its start.
