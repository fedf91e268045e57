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
[tablet-speed.md](tablet-speed.md) and [tablet-scale.md](tablet-scale.md) continue with fewer messages and idle tablets.

## Stalled syncs

Syncs run in their own goroutine, which was expected to be enough. It is not: Pebble blocks all writers while it closes a write-ahead log,
and closing syncs. The host's ticker now sends keep-alives for a blocked replica for up to 3 s. Without them, a test with
a 2 s stall across a flush lost the leader. The first version of that test passed without them, because it asked the blocked host who led.

Leaders alone sent keep-alives at first. Followers get the same bytes and so close their logs at the same moment; a 16 MiB batch under the race detector
lost the leader, and passed once followers sent them too.

## Leaders lost on a starved machine

CI lost a leader during a 16 MiB write. With 6 copies of the package's tests on 2 cores (`GOMAXPROCS=8`), 2 of 30 runs failed, and 11 of 12 under the race detector.
The guess was the 3 s limit on keep-alives. A trace of 6 runs under the race detector said otherwise:

| Event | Count or size |
|---|---|
| A follower timed out on its leader | 246 |
| A leader stepped down for lack of responses | 18 |
| Keep-alives reached their limit | 2 |
| Gap between two streams of a link | p50 258 ms, p90 998 ms, maximum 4 s |
| Ticks more than 50 ms late | 42%; of these p50 85 ms, p99 789 ms |

A link waited for the response to one stream before it began the next, so every second the heartbeats stopped for a round trip. The changes, in order:

1. Streams overlap, late ticks stretch the timeouts by up to 4, and opening a replica no longer holds the mutex that heartbeats need. Tests of several members
   go through the router; that keep-alives preserve a term is now checked in virtual time. These were not measured separately. Without the race detector, the remaining
   failures that were inspected came from another socket taking a stopped node's port, so test nodes now have loopback addresses of their own.
2. Under the race detector 5 of 6 runs still failed, mostly in cold starts. The overlap had doubled the TLS handshakes of members that only poll, and the 3 s stall timer began new
   ones while the old went on. Now only heartbeats overlap, and connecting has 10 s. Raft also repeats an append on each heartbeat response while it probes a follower: 12 copies
   of 8 MiB during a 2 s sync, in the simulator. Repetitions are now spaced by size.

After that, 0 of 30 runs failed, and 0 of 12 under the race detector, 6 of them beside two writers that synced 32 MiB at a time. When the 6 copies also shared their 2 cores with a loaded
18-node cluster, all 6 failed or timed out, some in repeated elections around the 16 MiB entry.

The runs found two more faults. A fixed election timeout never elects anyone if syncs take 1.5 s, so it now backs off. And Pebble's delayed flush panicked the process, beyond
recovery, a minute after a failed sync.

## Failover

Time from the fault to the next leader's first write, in the simulator, 300 seeds, p50 / maximum in ms:

| Fault | Timeout 700 to 1,200 ms, Raft's quorum check | Now |
|---|---|---|
| Leader crashed | 651 / 1,430 | 633 / 900 |
| 3 paused | 708 / 1,546 | 666 / 989 |
| 3 cannot send | 726 / 2,047 | 667 / 1,005 |
| Leader cannot receive | 1,644 / 2,341 | 905 / 1,201 |
| 3 cannot receive | 1,708 / 2,711 | 972 / 1,282 |

The changes: less jitter, an early retry by the best candidate of a split vote, a campaign in answer to a shorter log, and an exact quorum check whose step-down shortens the followers' timers.

On 18 real processes, the slowest of open-loop S3 deletes (one each 20 ms) took 681 to 809 ms with the leader paused, 634 to 842 ms with it killed, 623 to 985 ms with 3 killed and
679 to 914 ms with 3 paused (8 to 12 trials each). The last was first 1.4 to 1.7 s: a member that had just resumed from the previous trial took its pause for starvation and held its timers for a second.
One late tick now holds them for 200 ms at most. Before that change, 2 of 16 leader kills also took 1.3 to 1.4 s.

With 4 of 7 killed, the slowest 503 took 481 to 567 ms, and 1.36 to 1.47 s if the leader survived, since it must step down first (3 trials each). It was 5 s.

## Live bytes and outcomes

Outcomes were kept for 2 minutes, so right after a mass delete they would be most of the metadata.

| Option | Verdict |
|---|---|
| `gc` raises the horizon | Not built. A request whose first attempt is lost in a failover would get an unknown outcome |
| `gc --wait` waits out the retention | Not built. Two minutes for each `gc` |
| Routers release answered requests that have no other attempt | Chosen. No answer depends on it. It adds up to 2 entries a second for each router and tablet that has writes |

After 3,005 objects were deleted, 4,675 of 1,024,449 bytes remained, against 4,032 in the new cluster. The byte count reads the old value of each write, and a release is one more read and delete.
Together, in 3 alternating runs with 256 clients: 11,764, 11,110 and 8,460 commits/s before; 7,772, 8,682 and 6,912 after. Not tried: saving the count once per batch of entries, and skipping the reads
whose result a condition has already given.

## Disk space

`du` of the 18 metadata directories, in MiB, with 60,000 empty objects:

| Time | Tables | Write-ahead logs | Reserve |
|---|---|---|---|
| New | 0 | 317 | 576 |
| Peak | 56 | 1,901 | 576 |
| After the deletes and `gc --wait` | 27 | 1,338 | 576 |
| 110 s later, and stable | 11 | 176 | 576 |

Most of the space is logs that Pebble keeps for reuse and never deletes. Turning reuse off was not tried, since it makes each sync allocate blocks; the idle compaction empties them instead.

Pebble cannot survive `ENOSPC` or `EMFILE` on its log or manifest, so the retries are in a file system wrapper, below it. Failing each operation of a start in turn lost nothing, but crashed the process: a failed
`Open` frees the caches of a compaction that it has started. Such errors now stop the host without returning to Pebble. On a tmpfs of 300 MiB filled to the last block, 20,000 deletes and a flush committed
and used half of the reserve, and the host restarted after the file system was filled again.
