# Hash slots for ascending keys

With [key ranges](key-ranges.md), one ascending sequence stayed on one tablet, at a third of hashing's write ceiling. A saturated bucket with random keys reached 4 tablets in 40 s, because it had one transfer at a time.
[The manual](../docs/design/ranges.md#when-keys-move) has the result.

## Options

Only the first was built.

| Option | Verdict |
|---|---|
| Markers and the directory own pairs of a range and a set of hash slots | Chosen. Every tablet checks the hash itself, so any old directory is safe. A transfer is a range and a set of slots, and nothing else changes |
| Reuse the hashed range of earlier releases for the written keys | Unsafe. Its tablets trust the gateway's hash, so a former sole owner would accept a key from a gateway with an old directory |
| Slots beside that hashed range | Two mechanisms to route, list, convert and audit |
| Hash a busy bucket as a whole | All its keys move twice, and each listing calls all tablets: 12 ms of CPU time on 42 tablets instead of 0.4 |
| Keep the keys on one tablet, and spread only their contents | The commit of the key is the bottleneck |

**A set of slots is a bitmap that repeats.** A fixed count of 64 cannot express `hash % n` of an earlier release. A count per bucket would have to reach every marker and request. With its own period, a set needs no context,
and the bucket of an earlier release is an ordinary hashed range. Its markers claim all keys. Each learns its slots from the first message of its first batch, until which no directory has given it other keys. That needs no step of its own.

**A split of a sequence is one batch, and the source selects its start.** A transfer in key order from a planned key would follow the sequence at 1,000 to 5,000 keys a second, and never reach its end.
The end of the hashed range is the first older key, so that cold keys behind the sequence stay. A sequence that overwrites keys has another such key each second, and is not split.

**Concurrent transfers needed no new table.** The root numbers each batch when it begins, and refuses one whose tablets are in another. Each tablet still sees ascending numbers, one at a time.
The source now reads its copies outside of the transaction that deletes them. The writes to its remaining slots are in the same range, and would invalidate the scan.

## Measurements

These ran alternately on an otherwise idle machine with 32 cores, three times each. `BenchmarkBusyBucket` has 21 one-core servers, 42 tablets and 512 writers.

| Layout, keys | Tablets after 8, 16 and 24 s | PUT/s in the third window | µs per PUT of the busiest server | ms per LIST, all servers |
|---|---|---|---|---|
| Hashed, ascending | 42 | 10,212; 11,703; 11,293 | 65; 59; 59 | 13.4; 11.7; 12.9 |
| Slots, ascending | 23, 37, 39; 15, 35, 38; 18, 36, 40 | 10,236; 9,834; 9,671 | 63; 67; 79 | 6.9; 6.2; 6.3 |
| Hashed, random | 42 | 10,219; 10,729; 11,296 | 67; 63; 62 | 12.3; 12.7; 12.5 |
| Ranges, random | 4, 17, 24; 4, 6, 16; 4, 4, 4 | 8,392; 6,250; 6,630 | 88; 139; 143 | 1.5; 3.0; 0.4 |

Slots reach 87% of hashing's median rate. The listings ran directly after the writes, so they met hashed keys or running transfers. Slots are kept, because a bucket pays for hashing only while it needs it.

These random runs followed the ascending load, which may have slowed them. The next runs had random keys alone, and compare two sizes of a batch:

| Keys per batch | Tablets after 8, 16 and 24 s | PUT/s in the third window | Slowest request at 2,500 PUT/s, ms: ascending | Random |
|---|---|---|---|---|
| 500 | 8, 24, 30; 13, 30, 34; 8, 27, 32 | 6,859; 8,372; 7,813 | 101; 92; 74 | 186; 84; 95 |
| 2,000 | 23, 40, 42; 20, 41, 42; 23, 41, 42 | 9,548; 8,828; 9,013 | 78; 94; 160 | 252; 354; 306 |

Larger batches spread twice as fast, and break the limit of 200 ms, so 500 stays. The latency runs had windows of 8 s, and shared the machine with the conversion below.
At saturation the slowest request took 0.4 to 1.4 s with ranges. With hashing it took 0.3 to 0.6 s, and once 1.2 s. The share of the transfers in that was not isolated.

**Conversion.** `BenchmarkConversion` has 400,000 keys on 64 tablets, which become 16 ranges. It took 18.1, 19.1 and 19.8 s, and the slowest HEAD 53, 79 and 109 ms. A single transfer had moved 5,000 keys a second, on a loaded machine.
Sixteen empty buckets took 5.6 to 6.0 s. Eight concurrent conversions of one bucket made 53 batches a second, and eight of different buckets 180. The probable limit is the bucket's record in the root, which takes three commits per batch, one at a time. That was not traced.

**The directory in the bucket's record.** `BenchmarkRefreshBucket` is the work of the root and a gateway for HeadBucket, a configuration read, ListUploads or ListParts. This is a single run at a load average above 100.

| Ranges | 1 | 100 | 1,000 | 10,000 |
|---|---|---|---|---|
| Whole record: µs; bytes | 43; 70 | 740; 2,406 | 4,479; 25,498 | 41,983; 230,070 |
| Unchanged directory omitted | 19; 40 | 24; 40 | 67; 40 | 79; 40 |

A table of its own would have changed every writer of the record, the backup and the restore. The ranges are instead one byte string, which the root skips. A batch still rewrites the whole record three times.

A former owner drops the lifecycle rules, which can have 1 MiB, and its daily pass. Its marker stays, because it refuses late batches and stale gateways. A bucket has at most one per tablet.

## Wrong guesses

- The converter asked one random owner whether the sequence had ended. A tablet that has just received slots has measured nothing, so it could have undone the split at once. This was found by reading. It now also asks the owner of the first slot, which no split moves.
- The first model test passed with three of six planted faults. Any running batch excused a refusal, and no tablet ever came to own all keys. It now requires a batch of that tablet and those keys, and has phases that collect all keys. Two of the faults needed tests of their own.
- On the shared machine, at a load average of 300, the busy bucket got 300 PUT/s with either layout. That is below the threshold, so those runs showed nothing.

## Checks

`TestConcurrentTransfersEqualModel` runs the real transactions of the root and of five tablets, with late copies of every message and gateways that use any earlier directory. The power-loss, backup and fault tests now also move slots, concurrently.
The scripts of the [earlier check](key-range-check.md) ran on a build with a threshold of 4 writes a second, which split any keys by slot. They found nothing in 28,035 operations and 173 splits and merges, or in an upgrade from `9f8698c` with 1,444 compared listings and 294 splits and merges. Of all those splits, 19 were by slot.
The unmodified build passed both too, with 31,547 operations and 780 compared listings. Their load is too low to split a sequence, so no fault run has had the policy itself, only forced splits.

## Not built

A descending sequence stays on one tablet. A size split of an ascending bucket still moves its newer half, where handing over the empty end would move nothing.
