# F82: a sparse `separate` merge read 1.17 times the minimum

**Found by** a model-run test of the traffic bound, after 49 of every 50 objects of 16 KiB had been deleted.

**Cause.** Each segment cost a whole checksum page, however few of its blocks were live.

**Fix.** A conversion that needs under 32 blocks of a segment reads only the 512-byte sectors with their entries. The script's merge now reads 1.04 times the minimum.

**Open.** A disk cannot read less than a sector. An isolated chunk of 4 or 8 KiB therefore still costs 1.125 or 1.06 times its size, and a disk with 4 KiB sectors gains nothing.
Shard format 1 allows no less without dropping the verification. Packing removes such volumes, so `gc --wait` before the conversion avoids it.

**Cost.** More and smaller reads of a sparse shard.

**Test.** `TestConversionOfSparseShardStaysWithinTheReadBound` in `internal/storage/shardstore`, in which the open cases are expected failures.
