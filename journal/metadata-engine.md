# Metadata engine

## Problem

The object index needs linearizable reads and apply-once commits on 7 replicas, inside the one binary, with up to hundreds of
replicas per host. Failover has to take about a second, yet a sync that stalls for longer must not move the leader.

## Decisions

These were made from the sources of etcd raft v3.7 and Pebble v2.1. The alternatives in this table were not built.

| Decision | Alternative | Reason |
|---|---|---|
| One Pebble database for all logs and states | One per replica, or a separate log | One sync serves every replica. One write-ahead log orders apply after append, so apply needs no sync, and a leader can apply before its own sync returns |
| Snapshots stream into a new key generation | Ingest sorted tables | Bounded memory and an atomic switch with plain batches, which the simulator can run too. The cost is that the data passes through the write-ahead log |
| Optimistic transactions, checked at apply | Run the function at apply | Replicas need no application code, and a version skew cannot make them diverge |
| A range condition is a key count and a highest version | A hash of the range | Exact, since versions only grow |
| Outcomes sorted by base index | Timestamps | The horizon is one range deletion, and no clock affects an answer |
| Own election timer | Raft's | Raft draws its timeout from an unseeded source, and cannot hold a campaign during recovery |

## Transport: a request per batch, or a stream

Commit 3d6bb7f sends one HTTP request per batch of messages. Commit 8fa7797 keeps a request open for 1 s and writes frames into it.
`BenchmarkCalls`, 7 hosts in one process, `GOMAXPROCS=8`, shared AMD EPYC virtual machine, syncs and TLS on, closed loop, 3 alternating runs:

| Load | Figure | Request per batch | Stream |
|---|---|---|---|
| Commits, 1 client | p50, µs | 1233, 1415, 1544 | 1492, 1621, 1704 |
| | p99, µs | 3633, 3953, 4319 | 2559, 3411, 3011 |
| | CPU per call, µs | 6220, 6897, 8551 | 5115, 5453, 5901 |
| Commits, 256 clients | calls/s | 13417, 10428, 10723 | 11273, 10635, 10158 |
| Reads, 1 client | p50, µs | 423, 561, 590 | 539, 625, 636 |
| | p99, µs | 1405, 1862, 1829 | 912, 1153, 1211 |
| | CPU per call, µs | 2042, 2657, 2794 | 1483, 1731, 1747 |
| Reads, 256 clients | calls/s | 55748, 38838, 38246 | 48347, 38772, 39503 |
| | p99, ms | 13, 17, 18 | 15, 32, 33 |
| 18 idle hosts, 5 tablets, 2 cores | % of a core | 12.2, 13.6, 11.8 | 9.4, 12.8, 11.0 |

The guess was that HTTP requests made up most of the CPU time. They made up 18 to 37% at low load and nothing at saturation, where batches
are large anyway. The stream's median is worse, and so is its read p99 at saturation. It stays for the lower CPU time and tail at the loads
that a cluster normally has, and because it does not wait a round trip between batches, which loopback cannot show.
Not tried: dropping the empty appends that carry only a commit index (half of a lone commit's 24 messages), and stopping the heartbeats of idle tablets.

## Stalled syncs

Syncs run in their own goroutine, which was expected to be enough. It is not: Pebble blocks all writers while it closes a write-ahead log,
and closing syncs. The host's ticker now sends keep-alives for a blocked replica for up to 3 s. Without them, `TestStalledSyncsKeepTheLeader`
(a 2 s stall across a flush) loses the leader. The first version of that test passed without them, because it asked the blocked host who led.

Leaders alone sent keep-alives at first. Followers get the same bytes and so close their logs at the same moment; a 16 MiB batch under the race detector
lost the leader, and passed once followers sent them too.

## Failover

Election timeout of 700 to 1,200 ms. Over 20 leader crashes, the next write took 639 ms on average and 812 ms at most.

Under overload the leader can still move. With 6 copies of the package's tests on 2 cores, 8 clusters at a time in each, 3 of 30 runs had one failure: two lost their
leader (one during a 16 MiB batch), and one ran a slow handler three times. None gave a wrong answer. The causes were not traced. After the last kind, calls in flight
move to a relay after 1.2 s instead of 400 ms, since a starved leader can answer a relayed probe before a direct one.
