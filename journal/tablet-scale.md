# Many tablets, large tablets

## Problem

The target is 1,000 tablets, and 50 million objects in one. Every replica woke ten times a second and every leader sent heartbeats five times a second,
so the idle cost grew with the replica count.

## Idle tablets

| Option | Verdict |
|---|---|
| Coalescing heartbeats into one frame per peer | Already so. The cost is per replica |
| No ticks at all, and liveness messages between hosts | Not built. A second protocol, whose traffic grows with the pairs of hosts |
| Ticks 20 times rarer, until a write or a router's probe | Chosen. The protocol stays the same, and the simulator tests it |

`BenchmarkManyTablets -tablets 1000`: 7,000 replicas on 20 hosts in one process, `GOMAXPROCS=16`, a quiet 32-core AMD EPYC virtual machine, syncs and TLS on.
Three alternating runs of f1eefa1 and a36f6f4. The runs of a36f6f4 shared the machine with the load of `BenchmarkLargeTablet`.

| Figure | Before | After |
|---|---|---|
| Idle, % of a core per host of 350 replicas | 14.9, 14.4, 15.1 | 1.3, 1.6, 1.8 |
| 3 hosts crash: until all their 156 to 177 tablets have committed again, ms | 910, 819, 817 | 343, 349, 318 |
| Heap and stacks per replica, connections included, KiB | 61 to 64 | 61 to 62 |
| Creating all tablets, s | 4.4 to 5.1 | 4.7 to 5.3 |

Each replica still has a goroutine. An idle node of a real 18-process cluster used 1.7 to 6.4% of a core and the root's leader 17 to 21%, on a machine with a load
average near 100. That misses the target of 1%. Every node reads the map twice a second, and the root's leader probes every node as often. These figures predate reads by the fastest quorum.

## One large tablet

The first run of `BenchmarkLargeTablet`, with 500,000 objects, never ended. A member's recovery ends the leader's term. If a snapshot is under way, the leader starts a second, which supersedes the first.
The first one's failure was reported to Raft, which took it for the second's and started a third. This never ends if a transfer outlasts a heartbeat.
Now a new transfer cancels the earlier one, and only the latest reports.

The largest completed run has **300,000 objects** (66 MiB live): one run, 4 cores of a machine with a load average near 200, warm cache.

| Step | Result |
|---|---|
| Load, in transactions of 1,000 | 25.8 s |
| Restart, until the first read | 711 ms |
| Get | 0.39 ms |
| List 1,000 keys; list 256 common prefixes | 5.1 ms; 6.3 ms |
| Add two members by snapshot | 5.5 s |
| Failover | 790 ms, so by timeout. The cause was not traced |
| Peak resident memory of all three hosts | 312 MiB |

A third of the time goes to Pebble's point reads. Runs with 1 and 2 million objects were stopped by time limits, not by the disk. Fifty million objects are untested; at
230 bytes each they would be 11 GiB per replica, and their Bloom filters would exceed the default block cache.
