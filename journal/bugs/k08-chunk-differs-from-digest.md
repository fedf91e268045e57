# K8: a chunk that differs from its digest was never repaired

**Found by** the design of the [extent digest](../extent-digest.md), which recorded it as a limit. By the code, a scrub would also have blamed all parity, and rebuilt it from the wrong chunk.

**Cause.** Such a chunk has valid checksums, and builds know no extents.

**Fix.** A read reports the chunk. The tablet's leader verifies each report. If the blocks pass their checksums, it reads the extent, compares the verified bytes with each data shard, punches the blocks that differ, and marks the shard.
A scrub does the same before it blames parity. Marking the whole shard as inconsistent was rejected: four such chunks in different rows would make a volume unreadable.
The first version marked every reported shard, so each read of an undecodable row would have rebuilt shards to no effect.

Rows of records format 1 have no digest. Nothing stored tells which of two valid chunks is theirs, so that part cannot be fixed. Parity does not help, because a row that has replaced another satisfies its own equations.
`TestReadOfReplacedRowWithoutDigestFails` in `internal/storage` is expected to fail.

**Cost.** A report makes the node read one more chunk. A violated equation makes the leader read the rows of that scrub batch. A quarantined shard is corrected only after the release.

**Test.** `TestBlockThatDiffersFromItsExtentIsRepaired` in `test/crash`. `TestReadReturnsBytesOfItsVersionOrFails` now waits for that repair between its two halves.

## Why rows without a digest are a limit

A tag binds a block to its volume, slot and index. So a read of row A returns wrong bytes only if another row B has valid blocks at A's address. That takes three events:

1. The tablet issues A's address again. It must have lost the committed reservation, which needs more than 3 old disks, all from before A was written, and so from the first release.
   A restore issues only new volume numbers, and an old or empty storage disk lacks blocks but holds no others.
2. A's blocks are punched, because a node overwrites no intact block (`TestRowWithoutDigestCannotBeReplaced`, which replaces the expected failure).
3. Metadata that lists A returns, by a restore or a second regression.

Nothing within the tolerance remains. A row that the first release itself has overwritten is wrong already.

| Option, rejected on paper | Why |
|---|---|
| Refuse to read such rows | All data of the first release would be unreadable |
| Have the scrub store digests | It exchanges signatures, and sees no tags. It would need a new call, and a write for every extent. The backup of step 3 may lack the digest anyway |
| Move all such rows | It rewrites all data of that release, 27 chunks of traffic per 12, with the same gap. Packing already does it for small rows |
| Check the ETag | It covers no ranged read and no multipart object, and is known only after the last byte has been sent |
