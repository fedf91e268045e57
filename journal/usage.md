# Usage of customers

## Problem

Billing meant listing every version with a key that can also read the data. There was no quota, no suspension, and no way to remove a customer.
The target is 100,000 buckets on 256 tablets, an answer within 2 s, and stored bytes that are exact through crashes, range transfers and restores.

## Counting

Each transaction that changes versions adds to three counters of its bucket and tablet. An addition reads nothing, so writes to one bucket still do not conflict.
A new key costs two more additions per PUT, and an overwrite of the same size none.

| Question | Options | Choice |
|---|---|---|
| Parts | One counter per bucket makes an abort scan its parts, which then conflicts with every part that commits. Subtracting at garbage collection lags by the garbage delay | Counters per upload, deleted without a read |
| Existing data | A flag in each record rewrites 100 billion records. A cursor that writes consult adds a read to every PUT for good, and conflicts at each page | Records minus counters is constant under all transactions. So one snapshot gives a correction that can be added at any later time. It resumes per bucket, and holds a snapshot for one bucket's share of a tablet |
| Restore | Adjusting the counters for the buckets that the restore discards is a second mechanism | The restore resets the recount |
| Range transfers | If counters simply move, the root can count a batch twice or not at all, because it reads tablets at different times. If they never move, every former owner keeps a counter, and a converted hashed bucket has one in each tablet. Pausing transfers couples two drivers | Counters move, and a second set records what has moved. Tablets subtract it only for the buckets that the root names as recently transferred. Any other bucket whose directory changed keeps its previous figure, and the root measures again |

The first version only moved the counters. It was exact only between batches, and a large split has almost no such time.
The recount at first missed an old upload whose key had moved, because its home then has no upload record.

## Summing

The root's leader polls the tablets every 5 s and sums in memory. Storing each tablet's figures in the root would be up to 3,000 writes a second, to save one poll after a failover.
It decodes only the bucket records that have changed. A digest to skip unchanged tablets was not built: at the target every tablet changes.

Byte-hours accrue in memory. One transaction for 100,000 buckets would stall the root, and several would charge some buckets twice after a crash.
So buckets fall into 256 shards, each with its own checkpoint, and a flush per minute takes shards up to 2,000 records.

Gateways report traffic in numbered batches, which the root adds once. A quota reaches them as the remaining bytes in the customer's record.
That figure is capped at the largest write, so only customers near their quota cause writes.

## Measurements

100 customers with 1,000 buckets each and one object per bucket, on 9 local nodes and one object tablet. The machine had a load average of about 150 on 32 cores, so the wall times are upper bounds.

| Command | Wall time, s | Client CPU, s |
|---|---|---|
| `usage --json` (36 MB), first version | 2.27, 2.13, 1.97 | 0.8 |
| With storage and activity fetched concurrently, and no sort in the root | 2.10 and 1.92 just after a restart, then 1.16, 1.06 | 0.9 |
| `usage --csv` | 0.65, 0.63 | 0.45 |
| `usage` | 0.51, 0.47 | 0.3 |
| `usage --customer` | 0.31 | 0.05 |

While that cluster was idle, the root's leader used 5.5% of a core, the tablet's leader 3.4%, and other nodes 0.8%.

## Purge

The command deletes through the gateway's own code, as a client without the right to bypass governance. Object Lock, range routing and foreign contents therefore need no second implementation.
A background job in the tablets would survive the operator's terminal, but a repeated command already resumes, since what it has deleted is gone.
