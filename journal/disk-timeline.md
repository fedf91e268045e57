# Where the time of an uncapped build goes

## Problem

An uncapped split and a repair reached 46 to 69% of the disk's limit, against a target of 85%. [Earlier profiles](wave-speed.md#uncapped-at-8-gib) were flat,
and one share of a roofline does not say whether the start, the steady rate or the tail is to blame.

## The limit

Per logical byte, a split reads 1/2 and writes 1/4, and a repair reads 12 bytes for each one that it writes. `bench/disk-timeline.py` has `fio` move the same bytes at once,
with direct I/O in huge pages and the best of three settings, and then samples the disk's counters every 5 ms during the build.
The processors are no limit: 17 to 21 CPU seconds are 0.6 s of 32 vCPUs. For a repair this limit is the mixed run, and no longer the sum of a read and a write rate,
so its shares do not compare with earlier ones.

All runs have 18 nodes on the one virtual disk of an otherwise idle 32-vCPU machine, 8 GiB and a cold cache. There are three clusters, each with three splits and one repair.

| | Split | Repair of one node |
|---|---|---|
| Duration | 1.83 to 2.29 s | 2.11 to 2.67 s |
| `fio` | 1.39 to 1.58 s | 1.66 to 2.20 s |
| Share of the limit | 67 to 76% | 79 to 82% |
| Until the first 1% of the bytes | 0.10 to 0.12 s | 0.02 to 0.04 s |
| Half of the bytes, 90% | 0.95 to 1.13 s, 1.61 to 1.97 s | 1.04 to 1.29 s, 1.86 to 2.29 s |
| From 99% of the bytes to the end | 0.09 to 0.16 s | 0.09 to 0.13 s |
| From 10 to 90%: rate | 2,920 to 3,630 MiB/s | 3,490 to 3,840 MiB/s |
| Its share of `fio`'s | 73 to 83% | 81 to 86% |
| Requests in flight at the disk | 89 to 105 | 119 to 128 |
| Busy cores | 9 to 11 | 11 to 12 |

The disk has about 100 requests waiting throughout. So more batches, deeper queues and cheaper arithmetic cannot help, and the earlier trials of more batches did not.
A tenth of a split is the command, its preview, the seals and the final commits, and does not grow with the data. The rest is a disk that serves these requests a fifth more slowly than those of `fio`.

## Direct writes

The one difference from `fio` that had not been tried was the page cache. A prototype wrote the whole pages of a build's write through the bounce buffers with `O_DIRECT`,
and only the entries of partly covered checksum pages through the cache. Three clusters of each version ran alternately.

| Median (range) | Buffered | Direct |
|---|---|---|
| Split, 9 runs | 2.11 s (1.83 to 2.29) | 2.03 s (1.86 to 2.15) |
| Its share of the limit | 73% (67 to 76) | 78% (66 to 84) |
| Its CPU seconds | 19.3 (16.7 to 21.3) | 17.8 (15.6 to 21.0) |
| Repair, share of the limit, 3 runs | 80% (79 to 82) | 82% (82 to 86) |

It was not kept. The gain lies within the range of the runs, and the host's other tenants changed `fio`'s own time by 14 to 16%. A safe version must keep a concurrent read of a hole
from leaving a stale page in the cache, and a large folio from writing it back over the direct bytes. Under a cap and beside clients, a write has several slices, and needs the cache anyway.
The commit "Write the large ranges of builds past the page cache" has the prototype, and "Write the ranges of builds through the page cache again" removes it.

## What stands in the way

**The target stays missed**, by about 12 points for the split and 5 for the repair. Without its start and end a split would reach the 73 to 83% of its steady rate.
Why this disk serves `fio` faster was not found: the guest cannot see the host's cost per request.

Where processors are the limit, as with 30 nodes on 3 cores, no single cost is worth a redesign. A `perf` profile of a split on a busy machine had AES-GCM at 18%, the kernel's socket writes at 13%,
copies in user space at 13%, GF(256) arithmetic with its check at 7%, and checksums at 6%.
