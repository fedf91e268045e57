# Buckets as key ranges

Every bucket hashed its keys over all tablets that existed at its creation, and never gained another. Backup clients list all the time. At the site's size, 128 clients got
443 listings a second of 10 keys, which kept 73% of 66 metadata cores busy and took read p99 to 150 to 360 ms. Single runs of 9f8698c on 7 shared cores:

| Tablets | 4 | 32 | 256 |
|---|---|---|---|
| LIST of 10 keys: server CPU, ms | 5 | 22 | 239 |
| CreateBucket: latency, ms | 14 | 37 | 317 |
| PUT of 4 KiB: packets | 36 | 66 | 144 |

Emptying 1 of 12 buckets on 32 tablets also rewrote 11 times the deleted bytes, because no bucket filled a packed row in one tablet.

## Options

A tablet's key tables and content tables change together only in commits and deletions, so keys can move while their contents stay.

| | Separate index tablets | Ranges with foreign contents | Log-only voters |
|---|---|---|---|
| Calls per LIST | 1 to 2 | 1 to 2 | All tablets |
| Commits per PUT | 2, and a deferred one | 1 | 1 |
| Lookups per GET | 2 | 1; 2 if the key has moved | 1 |
| Buckets grow | Yes | Yes | No |
| Estimated lines | 9,000 | 6,000 | 2,500 |

Commits were already three quarters of a small PUT's CPU time, so ranges were chosen. The other two were not built. [The manual](../docs/design/ranges.md) has the protocol.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who drives | The root's leader. Records go from source to destination | The source. The root must commit each boundary anyway, and would still need a loop for a transfer that the source has never heard of |
| Redirect | An error without payload, and a poll of the root that all requests of a gateway share | Forwarding addresses in the markers: a second directory, whose chains need their own collection |
| Ownership | The excluded keys, in the marker | The owned keys: an old marker would need a migration. A table of its own: one more read in every request |
| Copying | Batches that nobody serves meanwhile | A snapshot and a change log. It shortens the wait, and adds a mechanism to every write |
| Configuration changes | Prepare the marker, then compare the epochs at the root | Excluding changes during a transfer, which can take an hour |
| Deletion of the bucket | Waits for the open batch | Letting it run: records could pass from an open marker to a closed one, and then both are empty when they close |
| Conversion | The ordinary transfer, from each hashed tablet in turn | One batch from all tablets at once: a few records per commit, and every key waits for the slowest of 1,000 tablets |
| Size rule | Per tablet: above the threshold, and 1.5 times another | Per range: it needs a counter per range, and splits even if no tablet has less. A rule per bucket beside the one per tablet can undo it forever |
| New buckets | In turn | At random: one of 12 buckets on 32 tablets shares its tablet in 29% of the cases |

A former owner keeps its marker until the bucket is deleted. Without its batch number, a late copy of an old batch would bring deleted keys back.
[Hash slots](hash-slots.md) have since replaced the conversion's special cases, and the single transfer per bucket.
In a conversion, two tablets can list the same key, one before and one after its batch. The gateway checks that each listed key routes to the tablet that has returned it, and otherwise waits for the directory.

**Two wrong guesses in the converter.** It listed the hashed buckets again only after it had seen the setting at 0, which it can miss, so each creation of one now leaves a record.
It also trusted its cached setting, and converted a bucket that had just been hashed on purpose. Both appeared only once the machine was idle enough for a test to finish a step within one poll.

## Measurements

All ran on a 32-core machine that other tests kept at a load average of 60 to 180. They are single runs unless two figures are given. Bytes and CPU time are more reliable than rates.

Loopback bytes per request on real processes, as a ratio to the same run with 4 tablets:

| Request | 1,024 tablets |
|---|---|
| LIST of 10 keys; of 1,000 keys | 0.2; 1.0 |
| DeleteObjects of 1,000 keys | 1.0 |
| CreateBucket; PutBucketLifecycleConfiguration; DeleteBucket | 0.2; 0.3; 1.8 |

The idle traffic of 1,024 tablets is subtracted, and its variation exceeds a small request, which explains the ratios far from 1. With 128 tablets the highest ratio was 1.1 and 1.2.
100 listings a second multiplied the p90 of GETs by 1.1. Emptying 1 of 12 buckets rewrote nothing.

`BenchmarkTransfer` in `test/scale` moves 100,000 keys under 4 writers and 4 listers:

| Variant | Load average | Duration | Longest wait in the transfer; after it |
|---|---|---|---|
| 1,000 keys a batch | 160 | 33 s | 336 ms; 117 ms |
| 500 keys | 80 | 26 s | 116 ms; 53 ms |
| 500 keys, and the deletion of the copies counts as the pause | 65 | 20 s | 106 ms; 46 ms |

## One busy bucket

`BenchmarkBusyBucket` has 21 one-core metadata servers, 42 tablets, 512 writers of empty objects and then 64 listers. The CPU time of the busiest server bounds the rate.

| Layout, keys | Tablets | PUT/s | µs per PUT: busiest server | All servers | µs per LIST: all servers |
|---|---|---|---|---|---|
| Ranges, ascending | 1 | 1,262; 1,807 | 284; 217 | 1,231; 929 | 388; 118 |
| Ranges, random | 1; 4 | 380; 1,828 | 402; 140 | 2,188; 1,180 | 793; 397 |
| Hashed, ascending | 42 | 2,396; 7,794 | 110; 72 | 1,874; 1,430 | 10,820; 5,735 |
| Hashed, random | 42 | 1,514; 8,531 | 133; 78 | 2,303; 1,491 | 19,783; 11,017 |

The machine's load fell during the second run, which favours its hashed rates. In that run, one gateway served 8,600 listings a second from one tablet.
In `BenchmarkTransfer`, one tablet on two-core servers took 5,300 and 7,600 PUT/s.

**Hashing has about three times the write ceiling for one ascending sequence.** Ranges use a third less CPU time per PUT, and 1/25 to 1/50 per listing. One tablet's ceiling
is above the 3,500 writes a second that S3 documents per prefix, and the whole site's peak is 13,000 over 30,000 buckets. Ranges are therefore the default for all buckets.

**Wrong guess: a split from 1,000 writes a second.** In the first run the starved tablet saturated at 400 to 500, and never split. The threshold is now 250, and the second run split.
A low threshold would let a burst move millions of versions, so the load must have lasted as long as the transfer would. Splitting is slow for a bucket that
saturates its tablet: it had reached 4 tablets after 40 s, probably because its transfers run one at a time and queue behind its writes.

[Hash slots](hash-slots.md) later removed both limits.

## Other costs

A range that has split by load merges some minutes after that load ends,
if it has less than an eighth of the threshold. A bucket with a nightly peak can therefore move up to 3 million versions twice a day. That was not measured.
