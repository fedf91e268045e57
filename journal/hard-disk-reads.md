# Read latency on hard disks

## Problem

Read p99 in `hard-disk-peak` was about 60 ms, against a target of 50. One run has 400 reads, so its p99 is noise, and earlier trials showed "no clear gain". All figures here pool several runs, with uniform content unless stated.

A temporary trace logged every disk request with its caller, and every fetch of the gateway. In two runs, 36 of 1,404 reads took over 50 ms:

| Cause | Reads |
|---|---|
| One or two chunks waited in a disk's queue | 31 |
| The wait for a node that had just been cut off | 3 |
| A decode from 12 disks | 2 |

The guess had been the last two rows. The queue time went to journal appends (30%), other client reads (24%), checkpoints (21%), background slices (21%), the disk check (3%) and reads of checksum pages (2%).
No single source dominates. The [scheduler](scheduler.md) keeps one slice in flight, but appends and checkpoints bypassed it, so a slow read typically waited for two to four operations.

## The gate

`shardstore.diskGate` admits everything but client reads one at a time, and only while no client read runs, for at most 100 ms.
It is in the store and not in the scheduler, because only the store knows which calls reach the disk: a client's write is a cached copy and then a shared append.

One operation at a time would slow an SSD. So the gate exists only if sysfs reports a rotational disk, other than virtio, which always does. It also opens while operations average under 2 ms.
Detection by latency alone was rejected without a trial: cache hits and a starved processor both distort it.

| State | Reads | Read p50, p99 | Over 50 ms | Read p99 before the split | Put p50, p99 | Split and repair |
|---|---|---|---|---|---|---|
| Before | 1,776 | 21.6, 60.3 | 2.5% | 51.1 | 37, 110 | 20.6 s |
| All changes but the gate | 1,445 | 23.0, 66.7 | 4.7% | 49.1 | 37, 119 | 21.8 s |
| **With the gate** | 3,745 | 20.9, 43.7 | 0.19% | 41.3 | 35, 89 | 19.2 s |
| Before, with a [journal on flash](flash-journal.md) | 1,501 | 19.3, 43.6 | 0.53% | 40.9 | 4.3, 41 | 17.2 s |
| **The gate and flash** | 2,219 | 19.6, 39.8 | 0.14% | 34.5 | 4.3, 69 | 17.0 s |

Times are in ms. The rows "Before" have seeds 1 and 2, and the others 1 to 3. The seeds have 41.6, 45.6 and 43.3 ms with the gate.
With flash the put p99 rose. In a trace of each chunk write over 15 ms, nearly all were first writes to a new shard, which are 1 to 2% of the puts here, because the wave and the rack loss seal volumes.
Each synced the directory twice behind the gate, for its file and for its write intent. With one sync for both, put p99 is 38.5 ms instead of 65.9 (5,779 and 22,768 puts).
Background rates are unchanged within the noise, in MB/s per disk: a split has 50.6, 54.9 and 57.1 with the gate, and 39.5, 51.4 and 54.8 without. A repair has 56.2, 59.2 and 62.4, against 60.9 and 67.5.

A checkpoint now also writes back in slices what arrives during its first pass, because its final sync took 2 MiB and more at once. That was not measured apart.

## Blocks of zeros

A payload read that found a block of zeros was repeated with checksums, since it might be a hole, which must not stay in the page cache. It now asks for the file's extents with FIEMAP, which the read has just loaded.
With half of each object zero, p50 and p99 fell from 37.4 and 82.7 ms to 20.7 and 39.4, over 1,100 reads each. The simulator overstates the gain: a real kernel would read only the checksum page again.
Dropping all zero pages from the cache was rejected, because disk images would then never be warm.

## What failed

A background write reads the checksum page that its predecessor has dropped from the cache, which costs 1.8% of the disk's time. Keeping that page left 27% of the written bytes cached, and made a later write of 4 KiB dirty 3 MiB:
the kernel drops only whole folios, and those span segments. The read now passes the gate instead.

## 10,000 reads per seed

These runs are of ebb20e5, with uniform content. Every run finished, and no request failed. Times are in ms.

| Journal on | Seed | Runs | Reads | Read p50, p99 | Reads over 50 ms | Slowest | Put p50, p99 |
|---|---|---|---|---|---|---|---|
| The disk | 1 | 24 | 10,422 | 20.6, 42.7 | 26 | 299 | 35.0, 95.0 |
| The disk | 2 | 22 | 10,014 | 21.8, 44.6 | 38 | 318 | 34.6, 86.6 |
| The disk | 3 | 23 | 10,205 | 21.4, 44.5 | 34 | 282 | 36.3, 95.7 |
| Flash | 1 | 5 | 1,808 | 19.0, 40.5 | 3 | 287 | 4.7, 31.9 |
| Flash | 2 | 7 | 2,704 | 20.2, 41.9 | 4 | 193 | 4.6, 25.5 |
| Flash | 3 | 5 | 1,834 | 20.3, 45.7 | 7 | 285 | 4.7, 22.0 |

**Without flash, the target is met.** An earlier 11 runs per seed had given 42.9, 44.7 and 44.0 ms, and flash 40.2, 41.5 and 43.5 ms over about 1,500 reads each. The slowest reads were not traced.

## Not measured

With flash, no seed has the 10,000 reads that the target asks for, which take an hour of a core each. Sparse content was not repeated. No physical hard disk was used. A drive's own queue reorders requests, which the gate gives up, and the model does not have.
