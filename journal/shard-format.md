# Where a shard's checksums live

## Problem

Every block read must be verified against a checksum that binds volume, slot, parity range and offset. The checksums must not
break block alignment or hole punching, and must not double the syncs: a hard disk has about as many seeks as the nightly peak has
small writes. Conversion is judged by disk bytes, so the kernel's counters must also agree with ours.

## Layouts

A scratch program appended with `pwrite` and `fdatasync` from one thread, in each layout in turn, three rounds: 1,024 writes of
4 KiB or 200 of 1 MiB. It ran on Linux 7.3 in a virtual machine shared with other work, on ext4 without a journal on the virtual
disk, and on ext4 with a journal on a loop device. No hard disk was available. All three runs are listed, in synced writes per second.

| Layout | Syncs per write | 4 KiB, no journal | 4 KiB, journal | 1 MiB, no journal | 1 MiB, journal | Space at 4 KiB | Space at 1 MiB |
|---|---|---|---|---|---|---|---|
| Interleaved checksum pages | 1 | 2261, 2125, 2351 | 807, 663, 810 | 377, 1081, 1031 | 170, 303, 331 | 1.005 | 1.004 |
| Sidecar file | 2 | 1562, 1551, 1558 | 386, 405, 349 | 246, 754, 191 | 87, 87, 102 | 1.005 | 1.004 |
| Inline, 4,088-byte payloads | 1 | 2486, 2416, 2500 | 718, 755, 640 | 1065, 1028, 1088 | 329, 356, 342 | 2.001 | 1.004 |

All three dirtied 2.0 bytes per byte at 4 KiB and 1.004 at 1 MiB. The first interleaved run at 1 MiB was slow on both file systems;
it was also the first large write of the program, and the cause was not isolated.

- The **sidecar** runs at 0.5 to 0.7 of the interleaved rate at 4 KiB, and needs two descriptors and two directory entries per shard.
- **Inline** checksums are the fastest by a small margin, and a cold read needs one I/O, not two. But a 4 KiB object needs two
  blocks, every payload needs a copy or one I/O vector per block, and the 8 bytes leave no room for a tag.
- **Interleaved pages** were chosen. Their price: a segment with one live block occupies two pages, and a cold 4 KiB read or a
  small write touches two places up to 1 MiB apart.

## The coded tag

A checksum stored beside a block is lost with that block, so it cannot verify a rebuilt copy. Keeping data checksums in the metadata
would cost 8 bytes per 4 KiB on 7 replicas, or would force whole-chunk reads. So each data block gets an 8-byte tag, a checksum of its
payload and address, and the erasure code runs over payload and tag together. The tag of a parity block is then the parity of the data tags.
Decoding yields the lost block and its original tag. The hash is not linear, so a wrong coefficient, a wrong source or a damaged input
gives a payload that does not match the decoded tag. Merges and splits are linear and carry the tags along, for 0.2% more traffic.

A parity block cannot be checked against its own tag, so each entry also has a local checksum. Both derive from one hash of the payload.
The limit: a wrongly computed parity block is noticed only when it is decoded or when its parity equation is checked.

## Shared checksum pages

A write passes only its own 16-byte entries to the kernel, which merges them into the cached page. Every version of a sector holds all
entries acknowledged before, so a torn page loses none. The crash test tears at 512-byte sectors, at every file system call.

The first version of Punch freed a checksum page when `SEEK_DATA` found no block in its segment, which saved a read. That was dropped on
review, without a failing test: for an unwritten extent, `SEEK_DATA` looks at the extent and then at the page cache, and a concurrent write can
finish writeback and be evicted in between. Punch now reads the entries, under the lock that writes take.

## The page cache

Bytes are from `/proc/self/io`. The tests are in `internal/storage/shardstore/kernel_test.go`.

| Choice | Without it | With it |
|---|---|---|
| `FADV_RANDOM` on every descriptor | 428.9 KiB charged per 4 KiB write after a sequential read | 8.0 KiB |
| `O_DIRECT` for background reads | scrub was served from the cache, and conversion reads stayed in it | 1.005 bytes read per byte, cache untouched |

Readahead builds large folios, and the kernel charges a whole folio when 16 bytes of it change. The first version of that test passed even
without `FADV_RANDOM`, because its reads had gaps; it now reads sequentially, and fails without the advice.

Background writes stay buffered and drop their pages after the sync: 1.005 bytes written per byte. Direct writes were not tried, because they
would have to be mixed with buffered writes of the entries. The figures of 1.005 and 8.0 KiB were the same on XFS and on ext4 with and without a journal.
The model test found the allocated ranges exact after every write and punch on those three and on tmpfs.

## Speed of the store

`go test -run '^$' -bench . ./internal/storage/shardstore`, ext4 without a journal, range of three runs.

| Operation | Result |
|---|---|
| Synced 4 KiB writes to one file, 1 writer | 2,190 to 2,570 per second |
| The same with 16 writers (group commit) | 15,300 to 15,600 per second |
| Synced 1 MiB writes, 1 and 16 writers | 875 to 936 MB/s, 1,799 to 1,936 MB/s |
| Verified 4 KiB read, cached | 6.3 to 6.6 µs |
| Verified 4 MiB read, cached | 11.1 to 11.5 GB/s |
| Verified 4 MiB read, direct (the host may have cached it) | 1.9 to 2.3 GB/s |

Not tried: concurrent direct reads of a fragmented
range list, which today costs one I/O per fragment in sequence.
