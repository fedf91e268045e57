# F82: a sparse `separate` merge read 1.17 times the minimum

**Found by** a model-run test of the traffic bound, after 49 of every 50 objects of 16 KiB had been deleted.

**Cause.** Each segment cost a whole checksum page, however few of its blocks were live.

**Fix.** A conversion that needs under 32 blocks of a segment reads only the 512-byte sectors with their entries. The script's merge now reads 1.04 times the minimum.

**Open.** A disk cannot read less than a sector. An isolated chunk of 4 or 8 KiB therefore still costs 1.125 or 1.06 times its size, and a disk with 4 KiB sectors gains nothing.
Shard format 1 allows no less without dropping the verification. Packing removes such volumes, so `gc --wait` before the conversion avoids it.

**Cost.** More and smaller reads of a sparse shard.

**Test.** `TestConversionOfSparseShardStaysWithinTheReadBound` in `internal/storage/shardstore`, in which the open cases are expected failures.

## Why existing files allow no fix

This argument awaits an independent check. Take a `separate` merge of a volume in which each live chunk is one block of 4 KiB, alone in its segment.

1. The minimum counts the 4,096 bytes of each chunk that the merge needs. They are arbitrary, so they cannot also prove their own integrity.
2. An unverified block would carry corruption into the new parity, while the old parity that could correct it is deleted. That breaks guarantee 5.
3. In shard format 1, the block's only checksum is in its segment's page, which no other live block shares. The least read is a sector: 4,608 bytes in all, or 1.125 times the minimum, and 8,192 with sectors of 4 KiB. A check against the old parity reads whole further blocks.
4. That excess is per block, so the allowance of 256 KiB is used up after 854 blocks. Packing the volume first reads the same sectors, and more.

A format that keeps the checksums of live blocks together would meet the bound for new files. It was not built, so the bug stays open.
`test/openbugs/testdata/placement/f82_sparse_merge_reads_checksum_sectors.py` shows it on real processes.

An independent model-run review found that the argument overlooks a fix, which is not built: the scrub could write a compact index of the live checksums.
