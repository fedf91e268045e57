# K18: a metadata server whose disk has filled stays stalled

Fixed at level 5; see [the end](#the-fix-at-level-5), and [F1090](f1090-deleted-replicas-block-elections.md) for a part of [the first fix](#the-fix) that was undone. A model-run test of full disks found it. The tablets go on without up to two full voters. The deletions that would free such a voter's space follow, in its log, the entries that do not fit,
and Pebble needs space to write a deletion too. `status` reports the server, and it recovers once it has space or an empty `metadata/`.

Such a server also stayed a voter, so its tablets lacked a replica even beside servers with space. The root now moves the replicas of object tablets from a full server to
those that are not low, if that keeps the spread over racks. A shortage on all servers therefore moves nothing. `TestReplicasLeaveAFullServerOnlyForOneWithSpace` shows that.

The server itself stays stalled, and so do its replica of the root and those without such a target. Three fixes for that were designed, and the second was built:

| Option | Obstacle |
|---|---|
| The server discards its database | It decides alone. A shortage on four servers would lose tablets |
| It stops appending before the disk is full, and takes a snapshot later | The snapshot needs space beside the old generation |
| The tablets remove it before the disk is full, so that it deletes its replicas | The most promising. But it then has space and is added again, without end, until placement knows the sizes of tablets |

## The failed attempt

A follower with less than half of the low-space threshold free dropped the appends that the leader had committed without it. The leader truncated its log past such a follower, which then needed a snapshot.
The runs had 5 voters, one of them on a disk of 256 MiB. The tablet grew to 280 MiB, and then shrank.

| Variant | Shrunk to 1 MiB | Shrunk to 100 MiB |
|---|---|---|
| Unchanged code | Stalled, 256 MiB used | Not run |
| Appends dropped | Stalled, 259 MiB used: snapshots of the large tablet had filled the disk | Not run |
| Also a size in the snapshot request, and a refusal unless twice that is free | Caught up, 21 MiB used | Not caught up, 231 MiB used |

So it helps only if nearly all keys are deleted. It also broke a case that works: a restarted follower with 5 GiB of 1 TiB free, as on a shared disk, no longer caught up with 10 small writes.
Such a follower cannot tell that a quorum needs it later, so a further failure would stop the deletions that end the shortage. The attempt was discarded.

A fix must delete the old generation before the snapshot, and so make a replica empty on purpose. That needs a decision of the leader, which knows the size and the other voters, and therefore new messages.

Such a server [no longer receives further replicas](f52-full-spare.md).

**Fixed** where the tablet can spare the voter: see [full metadata servers](../full-metadata-servers.md).

## The fix

The failed attempt lacked two things, and neither needs a new message.

1. **A follower can tell that the quorum needs it**: the entries stay uncommitted. So a follower without space drops appends, but accepts those after a pause. Its limit is 8 MiB, not a share of the disk ([F753](f753-metadata-disks-fill-up.md)).
   The leader keeps no log for a follower that accepts nothing.
2. **A snapshot proves that the old generation is not needed.** It ends with a committed entry beyond the follower's log, so a quorum of other members holds that entry and all before it.
   If it twice does not fit, the follower deletes its replica, and recovers as on an empty disk. However many do so, the quorum of the latest commit remains. A diverged replica keeps its data.

If the snapshot does not fit even then, the disk counts as full, so the tablets look for a spare, and the snapshot is repeated at most every 5 minutes or ten times its duration.

The cost is that a deleted replica neither votes nor counts in a cold start until it has its snapshot. It could acknowledge no write before either.

`TestFullVoterCatchesUpAfterTheTabletHasShrunk` was rewritten. Its disk had 128 KiB, less than one write-ahead log, and reported no free space, so no admission could pass it.
It now has 56 MiB and reports them. It covers leaders and a tablet that stays too large for two copies, and requires the voter to catch up and to form a quorum, where it required one sync.

## The fix at level 5

After F1090, a server that had filled up stayed behind for good. Appends stop at 8 MiB of free space, and a snapshot needs 16 MiB beside its own size. Its first write needs 8 MiB, which by reading explains why even the snapshot of an emptied tablet sometimes failed.

F1090 deleted too much. The argument of point 2 covers the data, but elections and recoveries count a replica's vote and its last entry. So the replica now deletes only its data, and records that as generation 2.

| It still | It no longer | Why that loses nothing |
|---|---|---|
| Votes, answers polls and confirms reads, with its real log | Leads | Its log lacks a committed entry, so it could not have won |
| Rejects an append that does not continue its log | Appends or applies entries, or accepts log copies | Its disk was refusing committed entries anyway |
| Installs a snapshot | Answers a quorum read, or offers its stored map | Its answers were behind a committed entry |

It does so only for a snapshot that it would have installed, from its current leader, and never for a conflicting one.
A first version dropped every append. A new leader then never learned the replica's position, and sent a snapshot only after its log had expired.

**Tests.** `TestFullVoterCatchesUpAfterTheTabletHasShrunk` no longer adds space before the catch-up, and has no expected failure. It requires that the disk counts as full first, as the test of 275d141b required an `ENOSPC`.
`TestReplicasWithoutDataVote` is the history of F1090. `TestSimulatedFaultsWithOversizedSnapshots` adds such snapshots to all fault episodes. `TestOversizedSnapshotDiscardsDataOnlyFromLevel5` covers the level.

One run of each binary had 7 metadata servers as processes, one with 45 MiB free on a tmpfs. Clients wrote 22,000 objects with 6 KB of headers, and deleted 18,000.
That server deleted its outdated data, and the tablet was healthy 21 s after the deletions. With 3 other servers killed, a deletion and all of 4,999 HEADs were answered correctly. With 275d141b the disk had 0 bytes free and both tablets were degraded after 70 s.

**Cost.** If all members that have the snapshot's last entry are lost, which is beyond the tolerance, the outdated copy is gone too. A next leader that still had the missing entries first let them expire, in about 2 minutes, which became [F1371](f1371-discarded-replica-ignores-a-leader.md).
Below level 5 the bug stays, because the former release would serve the empty generation. `TestOversizedSnapshotDiscardsDataOnlyFromLevel5` marks that as an expected failure.
