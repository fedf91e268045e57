# What a merge checks before it retires parity

## Problem

Two data shards of each 6+3 stripe were overwritten with zeros. All objects stayed readable. `convert --to 12+3` succeeded, and they were then lost.
The audit before the retirement compares allocated blocks with live rows, and zeros are allocated. Neither basis reads a data shard in a merge.
The only other check was the age of the last scrub.

## Budget

The stated bound allows 256 KiB per volume. A verified block costs 8 KiB with its checksum page, so 15 shards get 2 blocks each: 240 KiB.
The cost test measured 1,904,640 bytes for 8 volumes, 232.5 KiB each, and the kernel counted the same. The request is control traffic and the
reads are conversion traffic, as for a build. The call of the scrub would have returned a 4 KiB signature per shard, and counted outside the bound.

## Which two blocks

The chance to find the same damage in at least one of 4 shards. These figures are computed, not measured.

| Samples per shard | Short prefix | Any contiguous half | A quarter elsewhere |
|---|---|---|---|
| First and last | Certain | Only at an end | Only at the end |
| Two, half a file apart, at a random offset | Almost none | Certain | 94% |
| First and one random | Certain | 94% | 68% |
| First and median (kept) | Certain | Certain | Only across the median |

Random offsets are better against damage in a random place. The kept choice gives a statement without probabilities, and finds an overwrite
from the start of the file, which is what a stray `dd` does. No choice finds single bad blocks, so `--verify` exists.

Not built: reading one sector of the checksum page would allow 3 samples, but direct I/O on 4Kn disks refuses it.

## After a failed sample

Repairing only the shard that failed is not enough. The repair reads one stripe, so bad blocks in the other remain. Any discovery of damage, by a sample,
an audit, a build or a client's read, therefore sets a flag in the volume record that only a complete scrub clears, and discards a scrub in progress.
Damage that a scrub finds itself does not restart it.

## `--verify`

The requirement is a wave ID in the cohort's policy, and a scrub records the wave in which it began. No clock is involved. In the wave record it would have
ended with a cancellation or with the last pass, although retirements follow both.

The scrub of a merge runs before Begin, and so reads 1.5 bytes per logical byte instead of 1.25. After the commit, every `separate` volume would have held its new
parity while it waited for one of the tablet's 2 scrub workers. The retirement checks the requirement again.

A paused wave must move no bytes, so its retirements now wait too, unless a drain, a removal or a rebalance needs them.

## Mutations

`go test ./internal/control/controller/statemachine -run 'SilentDamage|WideCodeCannot'`, with 100 seeds. The first checker looked only at the corrupt rows that remained at a
retirement. It missed most mutations, because the simulated repairs and periodic scrubs usually found the damage anyway. The second also records when each row was scrubbed.

| Mutation | Failing seeds, first checker | Second |
|---|---|---|
| No samples | 26 | 26 |
| Known damage needs no scrub | 0 | 71 |
| A verified wave needs no scrub | 1 | 32 |
| Only Begin checks, and Retire does not | 0 | 65 |
| New damage keeps the scrub in progress | 0 | 8 |
| A verified wave continues an earlier scrub | 0 | 0 |

The last mutation is safe: the scrub keeps its old mark, and so runs again. A directed test counts its batches.
