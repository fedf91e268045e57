# K18: a metadata server whose disk has filled stays stalled

Partly fixed. A model-run test of full disks found it. The tablets go on without up to two full voters. The deletions that would free such a voter's space follow, in its log, the entries that do not fit,
and Pebble needs space to write a deletion too. `status` reports the server, and it recovers once it has space or an empty `metadata/`.

Such a server also stayed a voter, so its tablets lacked a replica even beside servers with space. The root now moves the replicas of object tablets from a full server to
those that are not low, if that keeps the spread over racks. A shortage on all servers therefore moves nothing. `TestReplicasLeaveAFullServerOnlyForOneWithSpace` shows that.

The server itself stays stalled, and so do its replica of the root and those without such a target. Three fixes for that were designed, and none was built:

| Option | Obstacle |
|---|---|
| The server discards its database | It decides alone. A shortage on four servers would lose tablets |
| It stops appending before the disk is full, and takes a snapshot later | The snapshot needs space beside the old generation |
| The tablets remove it before the disk is full, so that it deletes its replicas | The most promising. But it then has space and is added again, without end, until placement knows the sizes of tablets |

Such a server [no longer receives further replicas](f52-full-spare.md). `TestFullVoterCatchesUpAfterTheTabletHasShrunk` is expected to fail.
