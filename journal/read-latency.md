# A shorter read path

## Problem

On 792 nodes, read p99 was 28 to 49 ms without a wave, and up to 143 ms with a lost rack. A small read waits for the slowest of 12 calls, so its p99 is each call's p99.92.
Every rare step on that path therefore sets the p99: a dial, a second tablet call, a second seek, one busy node.

The machine's load average was 60 to 190 on 32 cores throughout, so this page has counts, virtual time and CPU time, and hardly any wall-clock latency.

| First GET of 48 KiB from a volume | Before | After | Test |
|---|---|---|---|
| Dials, on a gateway that has been idle | 12 or more | 0 | `TestReadPath` |
| Tablet calls | 2 or more | 1 | `TestReadPath` |
| Calls to storage nodes | 12 | 12, and 0.6 hedges if the calls' p95 exceeds 5 ms | `TestReadPath`, `TestEarlyHedgesAreAFixedShareOfCallsAtAnyLoad` |
| Reads of shard files | 24 | 12 | `TestWholeRowTakesOneDiskReadPerChunk` |
| Planning a degraded 6+3 row | 82 µs | 1.8 µs | `BenchmarkReadPlan` |

## One disk read per chunk

The extent's 4 bytes per chunk would have let one damaged chunk in 4 billion pass, where a block's checksum has 8 bytes.

| Option | Extent of 12 slots | Outcome |
|---|---|---|
| Use the 4 bytes | No growth | Too weak to be the only check |
| Sum whole tags | 48 bytes more | The second half of a tag is linear, and is 0 for any block that repeats a word. The gateway must still compute every tag |
| **One 8-byte hash of the row** | 8 bytes more | As strong as a block's checksum, needs no tags, and is independent of the address. Only whole rows gain. Chosen |

Parity needs no tags either, since the hash is checked after decoding. A mismatch does not name the shard, so the read is repeated on the old path, which does and reports it.
A node still reads the checksum page of a chunk with a block of zeros, other than padding: XFS reports a cached hole as allocated, and only that path drops it from the cache.
Rows of zeros therefore gain nothing. Damage to a checksum page alone is no longer noticed by reads of whole rows, only by scrubs, builds and ranged reads.

## Hedging

A model drew 12 independent latencies per read, 100,000 times, with 3 parities to spare and a fresh draw for each hedge. Cells are p99 in ms, and extra calls per read.

| Policy | Lognormal: median 4 ms, σ 0.9 | 4 ms, and 6% stall for 20 ms | Pareto: 3 ms, α 2 | Hard disk at 35% |
|---|---|---|---|---|
| None | 68; 0 | 90; 0 | 103; 0 | 60; 0 |
| After 5 times the mean (before) | 40; 0.15 | 35; 0.23 | 38; 0.12 | 60; 0.01 |
| Always one more | 31; 1 | 36; 1 | 28; 1 | 40; 1 |
| Always two more | 21; 2 | 16; 2 | 17; 2 | 31; 2 |
| After the p98 | 37; 0.24 | 34; 0.24 | 31; 0.24 | 49; 0.24 |
| **After the p95** | 31; 0.6 | 22; 0.6 | 24; 0.6 | 45; 0.6 |
| After the p90 | 26; 1.2 | 17; 1.2 | 20; 1.2 | 41; 1.2 |
| After twice the median of the same read | 22; 2.4 | 19; 0.9 | 20; 1.5 | 40; 1.7 |
| After 3 times that median | 28; 1.5 | 24; 0.5 | 25; 0.7 | 48; 0.6 |

The first guess was to always fetch one more. The p95 equals or beats it at 60% of the calls, except on hard disks. The median of the same read needs no state, but its cost grows with the
spread of the latencies, which is when packets are dearest. A quantile costs 5% at any load. The old rule remains for hedges that multiply the bytes, and for large chunks.

Single runs of the simulated cluster, whose nodes have no stalls of their own, with and without the early hedge:

| Scenario | With | Without | Packets of a storage machine |
|---|---|---|---|
| 20 machines of 4 nodes, a split at 27% CPU, 48 to 256 KiB | 14.1 ms | 18.1 ms | 1% more |
| The same before the split | 9.2 ms | 8.9 ms | 3% more |
| `rack-loss` at 6% CPU, up to 1 MiB | 20.3 ms | 19.9 ms | 5% more |

It gains nothing where the gateway's own link delays all chunks alike.

## Connections

A connection carries one call, so a gateway keeps two per node: the second serves an overlapping read of a popular object, or follows an abandoned hedge.
The simulated clusters of 33 and 80 nodes showed no gain, because their reads reach each node many times a second. Clusters of 800 nodes were not simulated.

| Not built | Why |
|---|---|
| A hard limit per node | On 18 nodes each has 1,000 calls a second, and reads would queue behind writes. Connections beyond the two expire after a minute |
| Pings on idle connections | The server's idle timeout was removed instead. TCP keepalive finds dead peers, now after a minute instead of 15 seconds |
| Avoiding slow start after idle | Linux has no socket option for it. From 10 segments of 1,500 bytes, a chunk of 85 KiB takes two more round trips, under 1 ms in a data centre |

## The first byte

A read that has sent a byte cannot start again, so it needs a pin: two commits. With a pin after 10 ms, the starved machine pinned nearly every GET of 12 MiB, at 79 to 83 ms of CPU instead of 65 to 66.
The delay is now 20 ms, and a gateway with over half of its download memory in use starts nothing early. Sending without a pin was rejected: `gc` could then truncate a response.

## Three nodes fail in a merge

The reported p99 of 680 ms does not come from decoding. It is the election of a tablet whose leader has fallen silent: `TestFailoverDelayInVirtualTime` has a median of 610 to 780 ms.

| Three nodes | 18 processes, cc0191a: p99 in that second; over 12 s | Simulated, new code: p99 over 4 s; maximum |
|---|---|---|
| Killed, no leader | 8; 16 ms | 2.5; 6 ms |
| Killed, with leaders | 30; 12 ms | 5.1; 39 ms |
| Paused or cut off, no leader | 15; 19 ms | 8.5; 15 ms |
| Paused or cut off, with leaders | **709; 303 ms** | **1,379; 1,584 ms**, with 3 leaders among 8 metadata servers |

A second guess was split votes after a kill. With 3 voters gone and syncs of 20 ms they occurred in a few seeds of 300. A member now waits for a candidate whose pre-vote it has granted,
which took the slowest failover from 322 to 165 ms, and left the median at 117.

**A silent leader still missed 50 ms.** No election timeout that survives an overload is that short. Reads would have to be answered by a quorum of followers, each of which compares the keys read
with its unapplied entries. That was built later: see [quorum reads](quorum-reads.md).

## The gateway's queue

A new request could take a freed slot while the oldest waiter checked for saturation. And `net/http` watches a connection only after the body has been read, so a PUT never learned that its client had left.
The queue is now one list under a mutex, and a waiting PUT polls for `POLLRDHUP`. A client that closes with more unsent bytes than the socket buffers hold sends no FIN, so the bound of 4,096 is what limits those.

## Cost

CPU milliseconds per GET over all 18 processes, with a warm cache, in 3 alternating runs of cc0191a and 5222628. The latter also has 8 voters and the health table, and the starved machine made it hedge.

| Size | Before | After | Packets at the gateway, before; after |
|---|---|---|---|
| 48 KiB | 10.1 to 10.3 | 11.0 to 11.8 | 28; 26 to 29 |
| 512 KiB | 11.2 to 11.4 | 11.0 to 12.9 | 28; 26 to 30 |

A profile put no single new function among the costs above 5%. The causes of the difference were not separated.
