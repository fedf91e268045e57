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
