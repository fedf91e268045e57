# Choosing what to pack and compact

The first release never moved a row. Deletes left sparse volumes, each restart of a node sealed the open ones, and holes fragmented the disks.
[Moves](moves.md) are the mechanism. This entry is about when to use them. All figures are single runs on a heavily loaded 32-core machine.

## Rules

**Half is the threshold,** for packed rows and for volumes. A rewrite then frees at least what it copies, and the volumes are at most twice as many as the live bytes need.
Fill is counted in blocks: by bytes, a full volume of short rows would look sparse and be copied for ever. A volume records its capacity, or raising `--volume-size` would rewrite the cluster.

**A sparse volume needs a partner.** Merging all sparse volumes whenever there are two would copy 30 GiB to absorb the 1 KB that a restart has sealed, and again at the next restart.
So a volume of over 256 MiB waits until the smaller ones have half of its size. In the unit test's worst case, a seal and a compaction after each of 3,000 writes of up to 1 GiB, a byte is copied 5.7 times.

**A backlog keeps its packed volumes open.** A pass spreads a large backlog over up to 16 volumes, and at first its end sealed all but four. If they were less than half full, the next pass
compacted them first, as the smallest. In a model of 200 volumes of 25 GiB and 50 GiB per pass, each byte was copied 4.5 times, and now 1.02 times.

**`gc` selects by the time of its request,** so that clients cannot keep it running. The tablet stores the last request that it has served. The older collection keeps that in memory only,
which costs nothing there, but would make every new leader rewrite all rows with a dead byte.

**`gc --no-pack`** was not planned. Many tests use `gc` to seal the volumes of a scenario, and compaction silently turned their 16 volumes of mixed row shapes into 4 uniform ones.
An operator has the same need: a full `gc` copies a row for each deleted small object.

**Space.** The first idea was that moves stop where clients stop. Then a full cluster could never free a deleted small object. Moves that free space use a merge's limit, and the others a split's.

## Speed

The simulated cohort run was cut to one tablet: 60 nodes at a cap of 1.25 MB/s, 256 MiB volumes and 1.9 GiB of small objects, the same bytes per node as at 792 nodes. Each byte is sent 2.25 times, so the floor is 60 s.

| Concurrent moves | `gc --wait` | Packed volumes | Stored / logical |
|---|---|---|---|
| 64 | 126 s | 8 | 1.254 |
| 128 | 135 s | 8 | 1.254 |

More moves gain nothing. The likely limit is the nodes that are in the most packed volumes, since each of 8 volumes has 15 of the 60 nodes; that was not isolated.
Opening more volumes would even that out, but would leave them sparse, so a pass opens only as many as its backlog fills.
A move takes over 30 s at this cap, which is how long an exhausted volume stays open for gateways, so a packed volume is sealed after the pass instead.

## Volume counts

| Scenario | Without moves | With them |
|---|---|---|
| 12 rounds that each delete 95%; the live bytes need 4 volumes | 35 | 4 and 5 |
| 10 rolling restarts | 41 | 2 and 9 |
| 150 rolling restarts, 43 MiB | Not run | 5, after copying each byte twice |
| Bytes that a split reads after deleting 59 of every 60 objects of 48 KiB, over the minimum | 1.33 (12 survivors) | 1.08 (12), 1.01 (100) |

The tests stop once the count is within its bound, so it varies with the number of open volumes.

**Refused writes were a separate fault.** A node refuses a chunk while it still reports some free bytes, so each refused PUT reserved blocks in new volumes around it.
On 18 full local nodes, 15 s of refusals took the first release from 484 to 795 volumes, and compaction alone changed nothing (526 to 805). They were empty, and went away 45 s later.
Now a node without room for its share of a row takes no volume: 71 to 82, including those of 3 accepted PUTs, and 43 after 45 s.

## Fragmentation

A script outside the repository replayed one node's writes, punches and moves on a 2 GiB loop device, with the shard layout and 64 MiB shards. It wrote five times the capacity, and deleted random objects to stay 80% full.
"Mixed" objects are 48 KiB to 12 MiB, with a quarter of the bytes in objects of 4 MiB. A forward gap below 1 MiB is no seek.

| KiB per seek | ext4 | XFS | Bytes copied per byte written |
|---|---|---|---|
| 1 MiB objects, no moves | 59 | 101 | 0 |
| 1 MiB objects | 1,021 | 1,227 | 1.07 |
| The same, with 8 MiB preallocated | 1,054 | | 1.07 |
| Mixed, no moves | 133 | 233 | 0 |
| Mixed | 539 | 727 | 0.72 |
| Mixed, with 8 MiB preallocated | 364 | 459 | 0.71 |
| Mixed, with 64 MiB preallocated | Out of space | | |
| Mixed, compacting below 70% | 705 | | 1.57 |
| Mixed, compacting below 70%, with 8 MiB preallocated | 646 | | 1.56 |
| Mixed, 60% full | 2,004 | | 0.71 |

`TestMeasureAging` then ran a whole cluster, with one node on 448 MiB of ext4 and so with shards of only about 7 MiB. It found 897 KiB per seek for 1 MiB objects and 478 KiB for mixed ones, so the target of 1 MiB is missed.
In an earlier run a wrong reserve kept volumes from being compacted, and rewriting rows alone left 373 KiB after three fills of 1 MiB objects.

At 80% there is about one seek per chunk, because new chunks have to reuse the holes of old ones. Packing makes small objects' chunks 1 MiB, but an object of 4 MiB still has chunks of 344 KiB.
Preallocation was expected to help, and made it worse. A higher threshold doubles the copying for a gain of a third. Neither was adopted.
Reaching 1 MiB for such objects on a full disk probably needs them packed into full rows too.
