# Accounting for disk space

## Preallocation on XFS

The shard store cached `st_blocks` after each write. On XFS that includes speculative preallocation beyond the end of the file, which the kernel frees after 5 minutes without writes.
On a 2 GiB image with shards of 85 MiB, the store refused writes after 1,335 MiB, with 597 MiB free. It now subtracts the extents that `FS_IOC_FIEMAP` reports beyond the end,
and refuses after 1,888 MiB, with 42 MiB free, which is the reserve.

| Rejected | Why |
|---|---|
| Trust `statfs` alone | A configured `capacity` still needs the sum |
| Cap the usage at the file size | Holes in the file hide as much preallocation |
| Mount with `allocsize` | An option is no fix |

While preallocation exists, `statfs` counts it as used, so a nearly full disk can still refuse writes for up to those 5 minutes.

Two more experiments ran on loop devices. With a device that failed writes at random, none of 86,000 acknowledged writes was lost on XFS and ext4.
**Fragmentation is an open problem:** on a disk kept 80% full while random 88 KiB chunks were deleted and new ones written, the mean extent fell from 1,259 KiB to 57 KiB
on XFS and from 6,013 KiB to 36 KiB on ext4 after five fills. At 8 ms per seek, that would read a shard at 6 to 8 MB/s.

## Metadata on a full disk

Only the shard store refused writes, and an empty object has no shard. With 132 MiB free, cc0191a accepted 26,921 empty objects with 2 KB of user metadata, and then its tablets had no leader.

**Signal.** Each host samples its file system every tick. The result rides on the request that opens each stream of Raft messages, about once a second, and so costs no call.
The cluster map was rejected: it needs the root's quorum, ignores changes of less than an eighth, and has no free space for a dedicated server.

**Threshold.** The reserve itself would be the obvious one, but a disk that clients have filled with shards has exactly that much free. Old, full nodes would then block writes to new, empty ones.
So it is three quarters of the reserve, and at least 128 MiB for Pebble's flushes and logs.

**Quorum.** Every voter stores every write, so a voter that is low fills up if the tablet goes on. Refusing at the first one lets one small disk stop everyone; going on down to a bare quorum
leaves no tolerance. The tablet goes on while the others are a quorum plus one.

**What is refused.** A list of methods would refuse removing tags or a lifecycle rule, and would miss future methods. The leader instead computes the bytes that the transaction adds, and a short list
exempts what reads and removals need. A refusal of a first attempt is not committed as an outcome, because a stream of refused requests would fill the log.

**Resuming.** Deleting a quarter of a small database freed nothing, since a host compacted only at four times its live size. A host that is low now compacts after 1 MiB of deletions, if the output fits.

**On real file systems.** Eight dedicated servers ran on tmpfs, seven with 320 MiB and one with 96 MiB. The small one filled up and writes went on. After 7,225 empty objects with 7.6 KB of headers, all writes got 507,
and after 4,000 such refusals the seven had 73 MiB free, of a threshold of 80. A 20 MiB read and the deletion of half of the objects succeeded, and writes resumed 106 s later, when the logs had been truncated.
The full server stayed full: it cannot apply the deletions.

**Batches.** At first a `DeleteObjects` batch with one delete marker was refused whole, so the version deletions in it, which free space, failed too. Each marker now fails by itself.
A batch of nothing else still fails as a whole, so that it stores no outcome.

**Shared disks.** `TestSharedDisksElectLeadersAndFreeSpaceDuringAShortage` fills the disks with shards, takes more space for other files, and restarts all metadata servers without their unsynced data.
It found no defect: leaders are elected, and deleting objects frees enough shards for writes to resume. A new leader can accept growth until its followers have reported, for about a second.
