# Metadata at size

`test/scale` runs real servers on synthetic records. The final figures are in [another entry](scale-figures.md). Unless stated, those below are single runs on 5 cores of
a shared AMD EPYC virtual machine, so they show causes and not limits.

## Making the records

| Option | Verdict |
|---|---|
| Through Raft | 12,000 objects/s in an earlier run, so over an hour for 50 million. A volume's placement costs 0.8 ms more |
| Cloning a template's bytes | Not built. It would have to know each record's layout |
| The real transaction functions on an in-memory overlay, written as sorted tables into the stopped replicas | Chosen. 66,000 objects/s, and 109,000 after caching the database's empty key ranges and collecting garbage less often |

The imported tables all lie in Pebble's last level, which is the best shape for reads.

A million volumes cannot have shard files. Volumes with usage counters and no live rows pass every audit and build at once, so waves and
repairs run through all their steps and cost only what the control plane costs.

## Leaders that starve their own Raft

The slice had 7 one-core servers, 210 tablets and 210,000 volumes, which is each server's load at the full size. After a restart all 30 leaders of a server loaded
and decided their volumes at once, 3 s of CPU. Its timers ran late, so it lost or handed over its tablets, and the next leaders began again.
Any change of the configuration, even a `gc`, had the same effect, because it made every volume's decision stale.

| | Before | After |
|---|---|---|
| Restart of all servers, until healthy | 47 s | 9 s, 14 s |
| `gc --wait` | 36 s | 3.4 s, 3.1 s |
| Kill one server, until all tablets report | not within 2 minutes | 4.3 s, 3.5 s |

Three changes were made together:

- Work on whole tablets takes a slot, of which a process has one per two cores, and yields every 32 volumes.
- A wave or a collection makes only those volumes stale that await something or lie in a cohort whose policy has changed.
- The fault tolerance and rack tolerance of a volume are kept until its record or one of its nodes changes.

The plan of a split solved a linear system per volume only to learn that a plan exists. That is certain while all shards are up:
1,000 decisions fell from 158 ms to 34 ms.

## A merge is limited by nothing

A `nested` merge moves no data, so no cap slows it. Every leader ran its workers as fast as Raft committed, the servers saturated, leaders moved,
and `status` did not answer within 10 s. A lower worker limit per tablet cannot help, since the load is the product with the number of leaders.
Now a process starts a fixed number of steps per core and second, and as many again for repair. At 100, `status` in the wave took 3.5 s on the overloaded slice.
A controller that adapts to timer lateness would use idle cores better, but a cohort's merge already takes minutes of a month's budget.

## Listing

Every tablet returned a whole page, because the first 1,000 keys might all be on one. With 210 tablets of 1,000 keys a page took 2.0 s, and at
1,000 tablets it would decode a million records. Keys are hashed, so each tablet now returns twice its mean share plus 12, and is asked again only if what it
withheld could matter: 0.27 and 0.41 s, most of it finding the leaders from a cold client. Common prefixes that all tablets share still cost a whole page from each.

## Snapshots

The receiver wrote batches of 1 MiB through the write-ahead log and the compactions, in the database that its other tablets use. It now writes sorted tables and ingests them.
Two new members of a tablet with 2.5 million objects, under 8 closed-loop writers:

| | Batches | Ingestion |
|---|---|---|
| Until both vote | 20.7 s | 10.8 s |
| PUT/s meanwhile | 392 | 833 |
| PUT p99; maximum | 264 ms; 430 ms | 28 ms; 46 ms |

Reading the code showed two more costs, which were removed without a separate measurement. A replica's start wrote range tombstones over all other generations,
which keep ingested tables out of the last level. And staged tables counted as garbage, which started a compaction of the whole database every 10 s.

## Sweeps

The root waited up to 60 s for a paused delegate, and started no other sweep meanwhile. A call now ends when the map lists its node as down:
`gc --wait` with a paused delegate takes 4.8 s, which is the detection time.

## Handshakes at a start

With 3,960 storage nodes on 5 cores, no start finished within a minute, and TLS handshakes had over half of the CPU samples. Each server held about 2,200 connections. A dial that
took 250 ms counted as lost and started another, although TCP had connected and the peer was merely slow. Such a dial now counts for 10 s. With 1,980 nodes and
10 servers, the start fell from 16 s to 8 s and a restart of all servers from 17 s to 5 s. The second run was of a later commit, with other changes too.
The start of 3,960 nodes on 5 cores was not tried again.

## The full size

The first run on 32 cores had a limit of 100 steps. It merged 664 volumes/s, and `status` took 0.30 s before the wave and 2.3 s in it. The repair of two lost racks, in which each
server dials every node and places each volume among 4,000 candidates, gave no summary before the run's time limit. The limit is now 50.
With that and the fix to dials, the repair on 1,980 nodes started in 9.5 s, where it had not within 20 s.

The second run, with 50 steps, completed. It merged 662 volumes/s, so the first had been limited by the cores. The first run's figures come first:
`status` in the wave 2.3 s and 0.73 s, repairs queued 7.7 s and 6.4 s, a node's audit 2.8 s and 8.3 s, a dry run 1.5 s and 2.5 s, failover 2.0 s and 0.32 s.
The first summary after two racks became lost took 31 s, which was not profiled at this size. On the slice, handshakes and placement led the profile.

With 4 KiB objects, `BenchmarkGrowth` gave 3,200, 5,500, 6,700 and 6,500 PUT/s. Its storage nodes have 7 cores, so it now writes empty objects: 4,200, 9,500, 12,800 and 13,100.

## A slower run

`BenchmarkControlPlane`, once per column. The last two columns are from one machine.

| | An earlier commit and machine | `847cefa` | `eeddbe7` |
|---|---|---|---|
| `status`: idle; in a merge; with a rack down | 0.41; 0.73; 0.94 s | 0.42; 1.5; 4.4 s | 0.73; 11.5; 1.7 s |
| Merged volumes per second | 660 | 399 | 487 |
| From detection until all repairs are queued | 6.4 s | 17.5 s | 8.1 s |
| Repaired slots per second | 650 | 313 | 34 |

`status` took 1.4 s during the repair in the first column, 20 s in the second and 40 s in the last. The repair's slowdown is probably the [congestion back-off](scale-machines.md#6-twenty-nodes-per-core-220-machines):
all nodes share 32 cores, and the back-off spaces empty pieces like full ones. Neither that nor the cause of the slow `status` has been traced.
