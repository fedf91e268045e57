# Messages of many tablets

## Problem

A PUT cost the metadata servers 1.7 times as much with 132 tablets as with 4. The target is 1.5. Links already carried the messages of all tablets, but rarely had two at once.

## Measurements

12 metadata servers with 2 threads each, one gateway, one hashed bucket, open loop, 10 s, disks in memory. The load average was 90 to 320 on 32 cores, so CPU times vary by 10% between
runs and latencies say little. "Writes" are write system calls of all servers. Costs include the idle ones.

| Each adds to the previous | PUT/s | 132 tablets: writes per PUT | CPU ms | 4 tablets: writes | CPU ms |
|---|---|---|---|---|---|
| Before | 500 | 75 to 78 | 8.9 to 9.9 | 33 to 35 | 5.5 to 5.8 |
| Garbage and volumes are polled without a quorum | 500 | 66 | 8.1 | 31 | 5.2 |
| Appends outside the fastest quorum wait 50 ms; heartbeats share frames | 500 | 52 | 8.1 | 26 | 4.8 |
| The apply cache keeps 32 KiB between ticks | 500 | 52 | 7.8 | 26 | 4.9 |
| Before | 400 | 87 | 10.4 to 10.6 | | |
| The three above | 400 | 61 | 9.2 to 9.4 | | |
| Releases accompany the next proposal | 400 | 51 | 8.9 to 9.0 | 27 | 5.2 to 5.4 |
| Before; empty objects | 1,500 | 39 | 3.9 | 18 | 2.35 |
| All | 1,500 | 30 | 3.5 | 17.5 | 2.25 |

The first change also halved the idle writes of 132 tablets, from 3,900 to 1,950 a second, and took their idle CPU from 0.45 to 0.33 cores.
A GET costs 1.4 to 1.8 times as much with 132 tablets, and 1.2 to 1.6 times without the idle cost.

**The target was still missed:** the ratio was 1.55 at 1,500 PUT/s, and 1.7 at 400, because 4 tablets gained too.

## Wrong guesses

- Frames were expected to be most of the difference. A third fewer writes saved an eighth of the CPU.
- Releases looked negligible. At 3 PUT/s per gateway and tablet, which is the site's rate, they were about 0.4 further commits per PUT.
- An adaptive timeout for the fastest quorum, up to 50 ms, cost the same as the fixed 8 ms in runs side by side, and was removed.
- One confirmation of reads for all tablets of a pair of hosts was not built. At 500 GET/s a pair has 23 confirmations a second, so few could share one without waiting.

## On 33 servers

With 12 servers every host has a replica of every tablet, so a pair of hosts shares 11 leaders' messages. With 33 it shares fewer than 2, and the ratio is worse.
`BenchmarkSite -nodes-per-rack 2 -site-servers 33 -site-phases clients`, 10 s per figure, idle costs included. The runs of each load were simultaneous.

| Load | Tablets | Cores | Writes per second |
|---|---|---|---|
| 600/s, `get:14,put:1`, one hashed bucket; load average 38 | 4 | 1.5 | 11,800 |
| | 132 | 3.0 | 25,300 |
| 560/s with listings and deletes, 1,000 buckets; load average 139, read p99 of 3 to 4 s | 4 | 0.89, 0.96 | 6,900, 6,700 |
| | 132 | 2.33 | 21,300 |
| | 132, idle after 0.4 s instead of 3 s | 2.06, 1.84 | 20,100, 17,300 |

**The ratio was 2.0 in the first load.** Sending and receiving frames takes 45% of the CPU with 132 tablets, and the replicas' own goroutines 22%.

| Option | Verdict |
|---|---|
| One confirmation for the reads of all tablets of a host | Not built. A read asks 6 of 32 peers, so the quorums of two tablets have about 1.1 peers in common: two reads that waited for each other would save a tenth of their frames. At the site's rate a host has a read every 15 ms |
| An earlier idle state | Saves 12 to 21% in one run on a starved machine. Adopted later; see below |
| Few distinct sets of voters, so that the tablets of a host have the same peers | Not built. It would let heartbeats, streams and confirmations share frames as on 12 servers, but concentrates the failover of a host on its set |

## Removing the cost of an unused tablet

A read costs 12 frames with any number of tablets, so the whole difference was background. Of 25,000 writes a second, requests explained about 9,000.

| Change | Why |
|---|---|
| A stream lasts 14 s instead of 1 | Ending a request was how a link found a dead connection, and took 4 writes on each of up to 2,100 links. Each frame now carries the counts of the frames that its sender has received, so a link that gets no acknowledgement for 300 ms knows the same for free |
| A message has no CBOR around it | Encoding and decoding frames took 9% of the CPU, and now takes 5% |
| A tablet is idle 2 to 4 ticks after a write, and 30 only after a sign of a fault | A lone write was followed by 15 rounds of 22 heartbeats. Idleness is announced with a periodic heartbeat, so there are now fewer than 2 rounds |
| An empty append goes only to a follower that has not acknowledged the log | The heartbeat carries the commit index |
| Releases wait 5 s for a proposal instead of 1 | At 0.3 writes a second and tablet, most took a commit of their own |

The first load above, with 1,000 objects, on a machine of 32 vCPUs that ran nothing else. Both tablet counts ran at once, and the commits alternated. Cells are the three runs.

| Commit | Cores, 4 tablets | Cores, 132 | Ratio | Writes per second, 132 | GET p99, ms, 132 |
|---|---|---|---|---|---|
| 67c10fa | 2.33, 2.11, 2.30 | 4.33, 4.11, 4.55 | 1.86, 1.95, 1.98 | 25,500, 24,900, 25,500 | 8.5, 8.4, 9.4 |
| 3a9bdde | 1.80, 1.83, 1.83 | 2.51, 2.51, 2.45 | **1.39, 1.37, 1.34** | 13,900, 13,600, 13,400 | 6.2, 6.8, 6.5 |

3a9bdde also has [batches of changes](commit-batches.md), [the new confirmation](read-confirmation.md), and controller loops that no longer poll every 100 ms.
With only those first two, the streams and the encoding, 132 tablets made 20,600 to 22,100 writes a second, and the one quiet run had 3.69 and 1.78 cores: a ratio of 2.07. The early idle state is probably most of the rest; it was not timed alone.

It has a price. A silent leader is found by a caller's probes after 150 ms, so a write waits as long as before, but without a caller the followers' timers are stretched.
They therefore wake when the map shows their leader as down. A leader which can send but not receive could make its woken followers idle again with a heartbeat. They now ignore such a heartbeat.
A woken follower also added 2 ticks to those that had passed since the last idle heartbeat, and the leader answered only with its next periodic one. A leader that was 300 ms late
could thus lose an idle tablet, where an active one tolerates 500. Those ticks now count as part of the 2, and the leader answers at once.

| Option | Verdict |
|---|---|
| TCP's own acknowledgements as the evidence for a stream | Rejected: a proxy or tunnel endpoint acknowledges what it then drops |
| Fast heartbeats to three followers, which wake the others | Not built: it saves 8 of 11, where idleness saves 13 of 15, and an election would start later |
| One heartbeat per pair of hosts | Not built: 33 hosts would send 5,300 frames a second, even if no tablet had work |

What remains with 132 tablets is 730 idle heartbeats and responses a second, 180 clock samples, and up to two rounds of heartbeats per write.
Each link is one direction of a connection, so no response carries the TCP acknowledgement of its request. A duplex stream would save up to a quarter of the packets.
