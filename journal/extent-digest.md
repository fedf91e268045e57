# Defences against regressed metadata

## Problem

One old metadata disk rolled a volume's block cursor back. Two gateways then held the same blocks, the second overwrote the first, and 19 of 80 objects
read back as another object's bytes with status 200. Every checksum passed, because a tag binds a block to its address and not to an object.
`TestWritesAfterMetadataRollbackKeepTheirBytes` reproduces this with one voter. On commit cc0191a it returns wrong bytes after a rollback of the cursor and of
the volume number, and fails a PUT after a rollback of a seal.

## The digest

| Option | Extent | Outcome |
|---|---|---|
| One hash of the row's content | 8 bytes | Independent of the location, but a ranged read must fetch the whole row |
| The same, mixed into each tag | 8 bytes | No cost per read. But it changes the meaning of a tag in shard format 1, and builds, which know no extents, could no longer verify a decoded block. A row with one slot has no second data block to compare with |
| A hash of each chunk's tags | 4 bytes per slot | A partial read needs the other tags: 2 KiB from each of up to 12 nodes |
| **The XOR of each chunk's tags** | 4 bytes per slot | The other tags shrink to 4 bytes, and those are decoded like the blocks. Chosen |
| The XOR of the linear digests | 4 bytes per slot | Independent of the location, but all blocks that repeat a 4-byte word have the linear digest 0 |

The first three and the last were rejected on paper. XOR is enough, because each term is a hash of the content and the block index.

The chosen digest has two prices.

- It adds 5 bytes to an extent of one block, and 50 to one of 12 slots: 5.7 TB for 114 billion objects of 512 KiB, on an index of 23 TB.
  A chunk that can be verified alone needs its own bits unless its node stores some, and format 1 has no room for those.
- It depends on the location. A whole row can still be verified without checksum pages, by computing its tags from the payload. A move verifies
  at the old location, and computes the new digest from the same buffer.

One lost entry spoils the sum over its chunk, so holes at different offsets of four chunks would fail a read that block-wise decoding serves.
A read whose digest has failed therefore ends by decoding whole chunks block by block, and checks the digest last.

A chunk that differs is not reported as damage. A build would copy its valid blocks, so each read would start another repair that changes nothing.

## The node's check

A write reads the entries of its blocks. The first version did so always, and a test of system call counts caught five reads for a 4 MiB append; entries beyond
the end of the file are now skipped. `SEEK_DATA` was no option, since it can miss a block under writeback. The first version also refused every entry that differed,
which kept a write from replacing a block with a damaged entry. Only an intact block is protected now.

The file alone is not enough: after a failed sync an acknowledged block exists only in the journal, and between its write and its journal record it may exist nowhere.
So a write locks its range until it is durable, and first checkpoints any record that it overlaps.

A refusal seals the volume. Trying the next blocks would take one attempt for each row that the tablet has lost. A seal can be lost too: the nodes then refuse a volume that
the tablet goes on issuing, so a node's `volume sealed` is reported in the same way.

## The tablet's check

A condition on the preceding blocks would make neighbouring commits conflict, and small PUTs of one gateway are neighbours. Only the row's own blocks have a condition.
That misses a concurrent row that starts earlier and reaches into them. Closing the gap needs either about 10 more keys per commit (a dyadic cover of each row) or a new kind
of condition in the log format. Neither was built at first, because the nodes accept both rows only if their shared blocks are identical.
But then the deletion of one punches the other, and in `TestExactlyOneOfSimultaneousOverlappingRowsCommits` three of four such rows committed.

The gap is closed without either. All commits pass one leader, which locks a row's blocks in memory, repeats the check on its latest state, and holds the lock until the command is applied.
Neighbours never wait, and the log format is unchanged.

## Cost

CPU milliseconds per operation, summed over 15 processes on one machine, for commit f7fe497 and for 949303b, which adds only these defences.
`restripe bench run --concurrency 8` ran on the two clusters alternately, with a warm page cache. Other work kept the load average of the 32 cores near 25.

| Operation | Runs | Before: median (range) | After: median (range) |
|---|---|---|---|
| PUT 4 KiB | 3 | 7.7 (6.6 to 8.1) | 7.5 (7.2 to 8.1) |
| PUT 4 KiB, second series | 6 | 9.5 (9.0 to 10.2) | 10.0 (9.5 to 10.6) |
| PUT 1 MiB | 3 | 21.9 (21.1 to 22.6) | 25.9 (22.9 to 27.7) |
| PUT 1 MiB, second series | 6 | 33.9 (29.7 to 36.9) | 34.7 (31.8 to 40.3) |
| PUT 16 MiB | 3 | 231 (194 to 231) | 257 (250 to 260) |
| PUT 16 MiB, second series | 6 | 178 (149 to 226) | 146 (145 to 167) |
| GET 4 KiB | 3 | 1.73 (1.60 to 1.81) | 1.67 (1.63 to 1.76) |
| GET 1 MiB | 3 | 6.6 (6.4 to 6.7) | 6.5 (6.3 to 6.6) |
| GET 16 MiB | 3 | 50 (49 to 52) | 50 (47 to 53) |
| GET of 4 KiB of 16 MiB | 3 | 2.07 (1.74 to 2.11) | 1.89 (1.80 to 1.90) |

The first series always ran the new commit second, and showed large PUTs 11 to 18% dearer. The second alternated the order and did not. The noise exceeds the differences.
By itself, the node's check adds about 2 µs to a 4 KiB write on tmpfs (17.1 to 19.5 µs, medians of 4 runs of `BenchmarkWrite`), and nothing measurable to one of 1 MiB.
A partial read of a chunk that spans two segments may read a second checksum page. That was not measured on a hard disk.
