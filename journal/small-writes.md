# Small writes: straight to shards, or through a journal

## Problem

At the design's peak a disk takes 50 to 60 small synced writes a second, to different files. Each wrote its blocks, its checksum
page and the file system's metadata, so syncs to different files shared almost nothing. On an SSD the block device counted 74 writes
per PUT of 512 KiB (15 chunks), Raft included.

## Designs

| Design | Commit | A small write |
|---|---|---|
| Direct | `c6948d5` | Writes its shard file and syncs it, with group commit per file |
| Journal | `100b65c` | Writes its shard file without a sync, and appends a copy to a journal with group commit per disk |

The journal was kept. The direct path remains for large writes, and for small ones while the journal is full or failing.

Applying each write to the page cache at once keeps the journal out of the read path: it needs no index of contents, and `O_DIRECT`
reads and `SEEK_DATA` already see dirty pages. Two alternatives were rejected on paper. Keeping data only in the journal until the
checkpoint needs an overlay in every reader. Revocation records for punches and deletions need order in the replay, and free space.
A removal that overlaps a record waits for a checkpoint instead, which is rare: garbage waits a minute, and records about 20 seconds.

## Disks capped like hard disks

18 storage machines with 2 cores each, ext4 with a journal on a loop device, capped at 200 operations and 150 MiB a second. Three
uncapped machines ran the gateways and the metadata. The round trip was about 2 ms, and processors differed between machines. The cap counts operations, so
it gives no credit for sequential or sorted I/O, and one journal sync cost about 3 of them. The threshold was 64 KiB in these runs.

`restripe bench run --mix put --put-size SIZE --rate RATE --concurrency 256`, 12+3, alternately: 45 s with the journal, so that
checkpoints fall inside the run, and 25 s without. No request was refused. Latencies are in ms.

| Load | Writes per disk and second | Direct p50 / p99 | Journal p50 / p99 |
|---|---|---|---|
| 512 KiB, 66 a second | 55 | 590 / 920 | 126 / 270 |
| The same beside 30 cold reads a second, two runs | 55 | 618 / 1,155 and 519 / 1,038 | 104 / 276 and 109 / 255 |
| Those reads, of 256 KiB | | 61 / 222 and 62 / 331 | 34 / 141 and 32 / 122 |
| 512 KiB, 66 a second, 16 tablets in place of 4 | 55 | 629 / 1,407 | 158 / 342 |
| 512 KiB, 15 a second | 12 | 78 / 267 | 45 / 195 |
| 4 KiB, 250 a second | 55 | 387 / 753 | 30 / 132 |

Both designs keep a disk near its cap at 55 writes a second, and carry the load by batching. A real cluster has about 100 gateways,
not 3, and each fills its own range, so its checkpoints coalesce less than these. The run with 16 tablets points in that direction.

## A shared SSD

18 processes on one virtual disk, concurrency 32, on a machine whose load average was 55 to 200. Rates are therefore only
indicative. Each cell is one run.

| PUT | Device writes per PUT: direct, journal | Server CPU ms per PUT: direct, journal | PUT/s: direct, journal |
|---|---|---|---|
| 4 KiB | 26.5, 16.6 | 11.7, 11.2 and 7.9, 8.2 | 1,497, 1,639 and 1,247, 1,104 |
| 512 KiB | 74.1, 23.9 | 38.9, 29.9 and 35.1, 21.8 | 440, 578 and 197, 419 |
| 1 MiB, threshold 128 KiB | | 38.7, 28.9 | 173, 328 |

The guess was that writing twice would lose above 64 KiB. The 88 KiB chunks of a 1 MiB object still gained, so the threshold is 128 KiB.
At 4 KiB the metadata commit dominates, and the two designs did not differ measurably. A further pair at a load average of 420 favoured the
direct design at 4 KiB and 512 KiB; its rates were a quarter to a half of these, and it was cut short.

## Price

- Journaled bytes are written twice, and a node keeps up to 64 MiB of journal.
- A failed sync of a shard file can now discard acknowledged pages from the cache. The journal restores them, on the next read or checkpoint.
- One damaged shard file blocks its journal file until it is deleted. Meanwhile punches of other blocks in that file are refused as unavailable.

## What failed

The first version refused to start if it could not read the journal. The cluster crash tests restart nodes whose disks refuse reads
with a transient error, and those nodes never joined. A node now starts, retries the replay, and refuses audits and removals until it has succeeded.

`TestFailureOfAnyCallAtStartDeletesNothing` compared durable bytes from before a shutdown with those after the failed starts. The shutdown's
checkpoint now changes them, so the test takes its first listing after the shutdown.
