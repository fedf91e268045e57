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

**The target is missed:** the ratio is 1.55 at 1,500 PUT/s, and 1.7 at 400, because 4 tablets gained too.

## Wrong guesses

- Frames were expected to be most of the difference. A third fewer writes saved an eighth of the CPU.
- Releases looked negligible. At 3 PUT/s per gateway and tablet, which is the site's rate, they were about 0.4 further commits per PUT.
- An adaptive timeout for the fastest quorum, up to 50 ms, cost the same as the fixed 8 ms in runs side by side, and was removed.
- One confirmation of reads for all tablets of a pair of hosts was not built. At 500 GET/s a pair has 23 confirmations a second, so few could share one without waiting.

## What remains

The profile has no large item. 1,584 active replicas wake 30,000 times a second for ticks and heartbeats, whatever the rate. Running a follower's ticks with its next heartbeat
would save an estimated 4%, and changes when a blocked follower sends keep-alives. Fewer voters or fewer active tablets would save more.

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

**The ratio is 2.0 in the first load, and the target is missed.** Sending and receiving frames takes 45% of the CPU with 132 tablets, and the replicas' own goroutines 22%.

| Option | Verdict |
|---|---|
| One confirmation for the reads of all tablets of a host | Not built. A read asks 6 of 32 peers, so the quorums of two tablets have about 1.1 peers in common: two reads that waited for each other would save a tenth of their frames. At the site's rate a host has a read every 15 ms |
| An earlier idle state | Saves 12 to 21% in one run on a starved machine. Not adopted on that evidence: a silent leader that nobody calls is then replaced late more often |
| Few distinct sets of voters, so that the tablets of a host have the same peers | Not built. It would let heartbeats, streams and confirmations share frames as on 12 servers, but concentrates the failover of a host on its set |
