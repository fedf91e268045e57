# Full metadata servers

## The problem

A full voter never reaches the deletions in its log ([K18](bugs/k18-full-server-stays-stalled.md)). Pebble also needs space to delete a replica.
Moving the replicas away came too late: the voter kept appending during the snapshots, and used up its reserve of 32 MiB.

## The design

The leader removes a full voter first, and adds a server in the next change. The removed replica deletes itself as every removed one does, after a leader has confirmed the committed membership.
A stalled voter answers nothing, so a tablet without it is no less available: 7 voters serve without 3 more, and 8 with a stalled one without 2.
Servers tend to fill together, so a tablet keeps 7 voters, and removes none unless those with space exceed a quorum. Below that it refuses growth anyway.
It grows again only onto a server whose capacity is twice its share, which prevents a cycle. The moves from full servers were deleted.

One run of each binary had 8 metadata servers as processes, one on a tmpfs of 288 MiB with 60 MiB free. Clients wrote 97 MiB of metadata in about 22 s, and deleted it. Then 178 MiB of other files were removed.

| | 9f8698c | This design |
|---|---|---|
| 10 s after the first write | 109 MiB used, 0 free | Removed; 29 MiB used, 80 free |
| After the deletions | Stalled | Not a member; 49 MiB used |
| 2 minutes after the other files were removed | Stalled again, 287 MiB used | A voter of all tablets, after about 90 s |

The server used 20 MiB of its reserve before it had deleted its replicas. The last row disproves the earlier advice to add space: catching up filled that too.

| Rejected on paper | Why |
|---|---|
| A second reserve for deletions | Four memtables and a log need about 80 MiB on every server |
| Deleting the directory of a stalled server that no tablet lists | Pebble cannot be closed while it waits, so the process would have to exit, with its other roles |

A server that exhausted its reserve before its removal stayed stalled, as did the second full server of 8 without a spare, until [the fix of K18](bugs/k18-full-server-stays-stalled.md#the-fix).

## Deletions on a nearly full server

A host compacted only if an estimate of 24 to 80 MiB was free ([F246](bugs/f246-tables-exceed-the-free-space.md)), because its flush could start a compaction of Pebble's own, which filled the disk.
Every compaction now leaves 8 MiB free, so only the flush has to fit. That also keeps a compaction from causing a removal.
This margin was once rejected because a compaction that just fits would fail forever. The host's own compaction therefore leaves at most a quarter of the free space.

With 32 MiB of tables and 22 MiB free, deleted values are now reclaimed. Keys that overlap more live bytes than are free still need more space.
