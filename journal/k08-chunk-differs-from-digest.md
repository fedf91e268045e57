# K8: a chunk that differs from its digest was never repaired

**Found by** the design of the [extent digest](extent-digest.md), which recorded it as a limit. By the code, a scrub would also have blamed all parity, and rebuilt it from the wrong chunk.

**Cause.** Such a chunk has valid checksums, and builds know no extents.

**Fix.** A read reports the chunk. The tablet's leader verifies each report. If the blocks pass their checksums, it reads the extent, compares the verified bytes with each data shard, punches the blocks that differ, and marks the shard.
A scrub does the same before it blames parity. Marking the whole shard as inconsistent was rejected: four such chunks in different rows would make a volume unreadable.
The first version marked every reported shard, so each read of an undecodable row would have rebuilt shards to no effect.

Rows of records format 1 have no digest. Nothing stored tells which of two valid chunks is theirs, so that part cannot be fixed. Parity does not help, because a row that has replaced another satisfies its own equations.
`TestReadOfReplacedRowWithoutDigestFails` in `internal/storage` is expected to fail.

**Cost.** A report makes the node read one more chunk. A violated equation makes the leader read the rows of that scrub batch. A quarantined shard is corrected only after the release.

**Test.** `TestBlockThatDiffersFromItsExtentIsRepaired` in `test/crash`. `TestReadReturnsBytesOfItsVersionOrFails` now waits for that repair between its two halves.
