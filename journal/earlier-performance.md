# Figures of earlier versions

This was the performance page until bb529d6d. "This version" is a commit between the third and the fourth release. [The present page](../docs/reference/performance.md) has only later runs.

All figures are from 18 node processes on a 32-vCPU AMD EPYC virtual machine with one virtual disk, over loopback,
with syncs, checksums and TLS between nodes on. The client shares the machine, and verifies every answer. Scaling covers separate machines.

Each command is `bench/compare.sh --measure NAME` (method). Except under [Puts and gets](#puts-and-gets), the second release (f29bcb6) and the first (cc0191a) ran alternately,
with the same client and scripts. Figures are the median and the range of 3 runs.
The host has other tenants, so small differences mean little. The journal lists the runs with their commits ([waves](wave-speed.md#final-runs); [the split beside clients](put-cost.md#final-runs)), and [earlier ones](wave-figures.md). The first release's `cap` and both `rack` figures are from those.
**The conversions of Ceph, MinIO and SeaweedFS were measured earlier, on another machine of the same type**, so the ratios to them are approximate.

## Puts and gets

This version, the third release (9f8698c), Ceph and MinIO ran alternately on one machine, at 12+3 and concurrency 32. Gets have a warm cache.
Only restripe encrypts between nodes, and MinIO is one process. This version's runs followed those of `limits`, which may have slowed its puts.

```sh
bench/compare.sh --systems restripe,other,ceph,minio --other OLD --measure limits,throughput --size-mib 2048 --seconds 3
```

| | This version | Third release | Ceph | MinIO | Ratio to Ceph | Target |
|---|---|---|---|---|---|---|
| Put 4 KiB, op/s | 2,357 (2,246 to 2,419) | 2,180 (1,701 to 2,189) | 667 (646 to 670) | 410 (312 to 457) | 3.5 | 8: missed |
| Put 1 MiB, MiB/s | 452 (452 to 608) | 532 (511 to 547) | 427 (418 to 431) | 298 (294 to 333) | 1.1 | 2: missed |
| Put 16 MiB, MiB/s | 1,268 (1,223 to 1,399) | 1,253 (1,201 to 1,345) | 849 (838 to 868) | 1,006 (976 to 1,282) | 1.5 | 2: missed |
| Get 4 KiB, op/s | 9,920 (9,896 to 10,242) | 9,436 (8,019 to 9,693) | 3,141 (2,970 to 3,204) | 12,059 (11,467 to 12,326) | 3.2 | 6: missed |
| Get 1 MiB, MiB/s | 3,295 (3,222 to 3,380) | 2,861 (2,490 to 2,893) | 1,363 (1,168 to 1,419) | 3,797 (3,447 to 3,910) | 2.4 | Ahead of MinIO: missed |
| Get 16 MiB, MiB/s | 5,159 (4,971 to 5,261) | 4,627 (4,338 to 4,666) | 2,988 (2,553 to 2,997) | 11,642 (10,823 to 11,750) | 1.7 | 2.2: missed |

| Load | What limits it | Roofline |
|---|---|---|
| 4 KiB | Latency, mostly of the tablet's quorum. The servers use 10 to 12 of the 32 cores | |
| Put 1 MiB | The disk, which receives 2.9 bytes per byte: staged chunks, their parity, and both again in the journal | 810 MiB/s at the 2.29 GiB/s of `limits`; 56% reached |
| Put 16 MiB | The disk, at 1.25 bytes per byte | 1,880 MiB/s; 68% reached |
| Get 1 and 16 MiB | CPU. At 16 MiB, sockets take 35%, AES-GCM 19%, TLS and `rpc` with their copies 14%, file reads 6% and checksums 4% | That work alone is 78% of the time, or about 6,600 MiB/s |

### CPU time

Server CPU ms per request, as the third release, this version and their ratio. Cells are medians of 3 alternating runs of
`bench/request-cost.py` with `--load-mib 1280`. A delete includes its collection.
The target of 0.5 is met only for deletes of up to 1 MiB. The [journal](request-cost.md) has the profiles.

| | 4 KiB | 512 KiB | 1 MiB | 16 MiB | 64 MiB in parts |
|---|---|---|---|---|---|
| Put | 7.47, 3.81: 0.51 | 16.5, 10.1: 0.61 | 20.9, 14.6: 0.70 | 172, 132: 0.76 | 623, 495: 0.79 |
| Get | 1.66, 1.06: 0.64 | 3.94, 3.16: 0.80 | 6.65, 5.51: 0.83 | 72.3, 63.1: 0.87 | 264, 226: 0.86 |
| Delete | 5.35, 2.66: 0.50 | 5.72, 2.68: 0.47 | 6.54, 3.19: 0.49 | 26.3, 16.3: 0.62 | 72.7, 52.2: 0.72 |

Deleting and collecting small objects takes longer: 1,880 objects of 4 KiB a second against 2,720. In an open loop of 1,500 requests/s,
the p99 of gets is 8.3 to 9.0 ms against 9.2 to 9.3. That of puts is worse, 22 to 50 ms against 20 to 23, and so is that of deletes, 12 to 16 ms against 11 to 12.

## Targets

| `NAME` | Target | Measured | First release | Result |
|---|---|---|---|---|
| `split` | At 1,500 requests/s, 2.5 times the first release's rate | 949 MiB/s (450 to 1,135) | 211 (204 to 229); earlier once 386 to 581 | Met: 4.5 times, for the same bytes. 2.0 times on an overloaded host |
| `split` | Read p99 under 50 ms in that split | 30.1 ms (20.7 to 467) | 89 (10.0 to 135) | Missed in 1 run, [whose host was overloaded](#read-latency) |
| `rack` | Read p99 under 50 ms when a rack is killed | 16.6 ms (13.6 to 28.6) | 8.7 (8.3 to 9.7) | Met |
| `merge-killed` | The same when 3 nodes, the tablet leaders first, are killed in a merge | 10.3 ms (9.3 to 10.9) | 10.3 (9.0 to 10.3) | Met |
| `merge-paused` | The same when they are paused | 19.2 ms (19.1 to 25.4) | 640 (631 to 641) | Met |
| Those four | No request over 2 s | At most 1.31 s | 1.71 s | Met |
| `cap` | No node above the cap in any second | At most 97.5% sent, 95.6% received | 96.1%, 96.5% | [Met](#the-cap) |
| `cap` | A long split reaches 90% of what the cap allows its busiest node | 84.6% (82.2 to 85.0%) | 90.9% (90.3 to 91.0%) | [Missed](wave-speed.md#the-capped-split) |
| `limits,conversion` | Split at 80% of the roofline | 64% (56 to 68%) | 58% (52 to 64%) | Missed: [the start, the end and the disk's rate](wave-speed.md#the-uncapped-split-and-repair) |
| `repair` | 70% of the roofline | 67% (67 to 71%) | 59% (49 to 60%) | Missed in 2 runs |
| `conversion` | Split 4 times as fast as the fastest peer | 4.8 times Ceph | 4.5 times | Met |
| `conversion` | Merge 20 times as fast as the fastest peer | 12 times SeaweedFS, 14 times Ceph | 16 and 18 times | Missed: [start-up and unlinks](merge-time.md) exceed the 0.25 s that it allows |

## Read latency

Open-loop traffic of 1,500 requests/s with a warm cache, during a wave at the 10% cap of 10 Gbit/s. Times are in ms, and each cell has one value per run. No request was refused.

```sh
bench/compare.sh --measure split --rate 1500 --size-mib 8192
bench/compare.sh --measure rack --rate 1500 --size-mib 2048 --run-seconds 16
bench/compare.sh --measure merge-killed,merge-paused --rate 1500 --size-mib 2048 --run-seconds 12 --seconds 2
```

| Run | Get p50 | Get p99 | Slowest request | Wave, MiB/s sent |
|---|---|---|---|---|
| One split of packed data | 76.2, 3.3, 4.2 | 467, 20.7, 30.1 | 1,313, 129, 212 | 450, 1,135, 949 |
| The same, first release | 28.2, 23.0, 3.4 | 135, 89, 10.0 | 320, 468, 172 | 229, 204, 211 |
| 3 nodes killed at second 4 | 3.6, 4.0, 4.6 | 28.6, 13.6, 16.6 | 416, 128, 134 | 86, 86, 85 |
| The same, first release | 3.6, 3.8, 3.7 | 8.3, 9.7, 8.7 | 91, 114, 77 | 26, 23, 28 |
| A merge, with 3 nodes killed at second 3 | 3.6, 3.1, 3.5 | 10.9, 9.3, 10.3 | 137, 166, 149 | |
| The same, first release | 3.7, 3.4, 3.5 | 10.3, 9.0, 10.3 | 354, 112, 151 | |
| A merge, with 3 nodes paused at second 3 | 3.8, 3.2, 3.2 | 19.1, 19.2, 25.4 | 716, 1,028, 1,041 | |
| The same, first release | 3.7, 3.3, 3.5 | 641, 640, 631 | 1,707, 1,566, 1,538 | |

Both versions sent 5.8 GB in the single split. **Only its third pair of runs had a quiet host**: in the first two, the machine's processors waited for the host's for 17 to 40% of the time.
[Reads of a volume that a paused leader was just changing still wait for the election](quorum-reads.md#what-still-waits).

The wave's rate is the sum over all nodes and the mean over the run, waits included. The throttle accepts a higher p99 than the first release's in return for that rate.

## The cap

`cap` splits 4 GiB at a cap of 5.07 MiB/s per node, and reads the kernel's counters of each node's sockets.

| | This version | First release |
|---|---|---|
| Most bytes sent in a second, as a share of the cap | 97.3, 96.8, 97.5% | 95.9, 96.0, 96.1% |
| Most bytes received | 95.6, 95.5, 95.5% | 96.1, 96.0, 96.5% |
| The same without a wave | 0.4% | 0.5% |
| Highest rate in windows just over 1 s, which can hold one more burst | 105.6, 107.2, 106.9% | 98.5, 98.8, 98.8% |
| Duration | 44.2, 39.2, 39.8 s | 36.6, 37.4, 36.5 s |
| Speed, as a share of the bound if all nodes sent equal shares | 69, 77, 76% | 83, 81, 83% |

The counters include Raft and probes. The table precedes the present accounting. With it, one split of 3.5 GiB on a shared machine took 37.7 s,
beside 37.5 s for the third release. Its highest rate in windows just over 1 s was 98.4% of the cap, against 107.4%.
On a host with 30 disks, `bench/host-cap.py` drained one disk at 90% of the host's cap. No second exceeded 92%, also through a partition and pauses.

## Small machines

`bench/small-machines.sh NAME` (method), on a busy machine. The [journal](crowded-core.md) has every run, and the packets by source.

| `NAME` | Target | Measured | Result |
|---|---|---|---|
| `crowded` | With 20 nodes on one core, no node is lost, nothing is refused and the waves end | So in 5 runs, whose clients needed 44 to 78% of the core. The split takes about 30 s, with a read p99 of 2.6 to 7.6 s | Met |
| `packets` | No node above a cap of 1.25 MB/s in any second | At most 99.4% sent and 94.2% received, in 6 runs | Met |
| `packets` | 60 packets per MiB | 187 to 198, of which the conversion's connections have 57 | Missed: Raft and probes cost 2,000 packets a second, and this split moves only 25 MiB in one |

## Hard disks

`bin/simulate hard-disk-split` and `hard-disk-repair` model 18 disks at the mean client load. Rates are MB/s per disk, and the target is 50.

| Data | Split | Repair of a node |
|---|---|---|
| 4 GiB, 3 runs | 50.6, 54.9, 57.1 | 56.2, 59.2, 62.4 |
| 12 GiB, 1 run before reads had priority (`'{"LargeBytes": 12884901888, "VolumeBytes": 805306368}'`) | 67.0 | 64.4 |

## Conversion and repair speed

`limits,conversion,repair`: 4 GiB of 16 MiB objects, uncapped, from a cold cache. Rates are logical GiB/s.

| System | Runs | Merge | Split | Split: CPU s/GiB | Split: read, written, sent per byte |
|---|---|---|---|---|---|
| restripe, `nested` | 3 | 9.59 (8.90 to 10.1) | 2.90 (2.89 to 3.15) | 3.0 to 3.3 | 0.50, 0.25, 0.67 |
| First release | 3 | 12.4 (11.6 to 13.8) | 2.74 (2.62 to 2.91) | 3.0 to 3.3 | 0.50, 0.25, 0.67 |
| First release, `separate`, measured earlier | 3 | 2.15 (1.90 to 2.30) | 1.44 (1.38 to 1.51) | 3.5 to 4.0 | 0.76, 0.50, 0.67 |
| First release, `--reencode`, measured earlier | 3 | 1.49 (1.38 to 1.50) | 1.25 (1.23 to 1.38) | 5.0 to 5.4 | 1.01, 0.50, 1.34 |
| Ceph, measured earlier | 3 | 0.68 (0.64 to 0.72) | 0.61 (0.29 to 0.63) | 15.9 to 18.0 | 1.00, 1.52, 4.28 |
| MinIO, measured earlier | 1 | 0.68 | 0.25 | 7.2 | 1.00, 1.52, 0 |
| SeaweedFS, measured earlier | 1 | 0.80 | 0.26 | 6.5 | 1.01, 2.91, 0.91 |

With 2 GiB, the third release merges at 5.62 GiB/s (5.30 to 5.70) and splits at 2.52 (2.45 to 2.61), beside 6.10 and 2.60 for the second.
In the table, the merge takes 0.42 s, which is 0.1 s longer than the first release's, and 1.9 times its CPU.
The repair of a node rebuilds about 307 MiB in 1.47 s (1.38 to 1.56), and reads 12.01 bytes per lost byte. The first release takes 1.77 s (1.61 to 1.98), and reads 12.0 to 14.2.

On another machine with an idle host, the earlier commit bc3dedf alternated with the baseline 86112b7, 3 runs each. It merged at 9.82 GiB/s (9.04 to 11.0) against 8.57 (8.51 to 10.5),
and split at 2.68 (2.30 to 2.68) against 2.65 (2.48 to 2.85), with 19% less CPU.

## Rooflines

In this version's 3 runs of `limits`, the disk wrote 2.38 to 4.71 GiB/s, read 3.90 to 4.14 GiB/s, unlinked 6.2 to 13.4 GiB/s
and did 16,600 to 18,800 syncs/s. Loopback carried 21.2 to 24.1 GiB/s. Each share uses the limits of its own run.

| Operation | Bound | Roofline | Share reached |
|---|---|---|---|
| Split | The disk: 1/2 byte read and 1/4 written per logical byte | 4.53 GiB/s (4.29 to 5.64) | 56 to 68% |
| Merge | The disk: 1/4 byte of old parity unlinked per logical byte; no shard bytes move | 26.4 GiB/s (24.9 to 53.4) | 19 to 39% |
| Repair | The disk: 12 bytes read and 1 written per lost byte | 0.99 s (0.98 to 1.05) | 67 to 71% |
| Put | The disk: 1.25 bytes written per byte | 2,060 MiB/s (1,950 to 3,860) | 34 to 71% at 16 MiB; 13 to 30% at 1 MiB, where staging writes more. The puts are those of these runs |

## Bytes moved by a conversion

**Stated bound.** Without faults, each of disk read, disk write and network is at most 1.05 times the minimum of
the parity basis, plus 256 KiB per volume. The minimum includes rows that were deleted after they had been converted. Repair, relocation and scrub are reported beside it.

`go test -v ./test -run ConversionCost` converts 288 MiB in 1 MiB chunks from a cold page cache. Figures are chunks
per 12 logical chunks, as disk read, disk write, network. They are from one run, and vary by about 0.03 between runs.

| Conversion | Minimum | Counted by restripe | Counted by the kernel |
|---|---|---|---|
| `nested` merge | 0, 0, 0 | 0.08, 0, 0 | 0.08, 0.10, 0.04 |
| `nested` split | 6, 3, 8 | 6.02, 3.01, 8.04 | 6.02, 3.07, 8.06 |
| `separate` merge | 6, 3, 0 | 6.10, 3.01, 0 | 6.10, 3.13, 0.05 |
| `separate` split | 9, 6, 8 | 9.11, 6.02, 8.04 | 9.11, 6.10, 8.06 |

restripe's excess is checksums, tags, framing, and up to 240 KiB of samples per volume that retires parity; these 8 volumes are small. The kernel's figures are `read_bytes` and `write_bytes` of
`/proc/PID/io` and the byte counts of the processes' sockets, so they also include Raft, probes and logs, about
1.5 MB per wave here. The test also checks that every data shard keeps its inode, modification time and content.

## Stored bytes

`go test -v ./test -run StorageOverhead` measures the blocks allocated in the shard directories, in both bases, written in a profile and converted to it.

| Object size | 12+3 (ideal 1.25) | 6+3 (ideal 1.5) |
|---|---|---|
| 4 to 25 MiB, mixed | 1.26 | 1.52 |
| 4 KiB to 1 MiB, mixed, after `gc` | 1.27 to 1.28 | 1.52 to 1.54 |

Until it is packed, an object of up to 128 KiB takes 4 times its size, and one of 512 KiB 1.75 times.

## Small objects

A cold GET of a packed object reads 1 or 2 disks, where the first release read 9 to 13. These are simulated hard disks at the peak write rate, without a read cache:
`bench/hard-disk-latency.py --reads N` (method), in a split with packing and a rack's repair. The target for read p99 is 50 ms.

| | Journal on the disk | Journal on flash | On the disk, half of the data zeros |
|---|---|---|---|
| Reads per seed | 4,500 to 5,100 | 1,500 | 350 |
| Read p99 of three seeds | 43, 45, 44 ms | 40, 42, 44 ms | 40, 39, 39 ms |
| Read p99 before the split | 41 ms | 35 ms | 41 ms |
| Put p50 and p99 | 34, 87 ms | 4, 39 ms | 35, 94 ms |
| Disk time | 41% | 30% | 39% |

On slow links a packed object is slower to read, since one or two nodes send all of it, and a degraded read fetches 12 times its size.
Staging also writes more bytes. The [journal](small-objects.md) compares the layouts.

## Memory

One run of `memory` on 21 nodes. Figures are the highest peak RSS in MiB. The targets are 1 GiB for a gateway, and 256 MiB for a storage node in a wave.

| Phase | Gateway | Storage and metadata | Storage |
|---|---|---|---|
| 256 large uploads | 589 | 103 | 82 |
| Uncapped split and merge | 558 | 252 | 200 |
| 4 times the peak rate, with 8,107 requests/s served and the rest refused | 399 | 260 | 234 |

## Measured only on the first release

These measurements were not repeated with the present wave engine. The latency runs have half of the peak load, 2,000 to 2,600 requests/s.

| `NAME` | Target | First release | Runs | Result then |
|---|---|---|---|---|
| `latency` | Read p99 in a wave under 50 ms, at half of the peak load | 16.1 ms (12.9 to 18.3) | 3 | Met |
| `plot` | The same on slow links | 21.2 ms | 1 | Met |
| `slow` | The same with a slow node | 8.7 and 15.4 ms | 2 | Met |
| `paused` | The same with a paused node | 10.0 and 10.3 ms | 2 | Met |
| `shapes` | A merge's rate grows with the data | 4.66 GiB/s (4.60 to 4.77) at 1 GiB, 9.36 (9.13 to 11.9) at 4 GiB | 3 | Met |
| `shapes` | Small objects: half of the large-object rate | Split 0.79 (0.76 to 0.89), merge 0.93 (0.62 to 1.09) | 3 | Met |
| `shapes` | 75% deleted: half of that rate per live byte | Split 0.70 (0.63 to 0.73), merge 0.42 (0.35 to 0.46) | 3 | Split met; merge missed, because of its fixed cost |
| `shapes` | The same with small objects | Split 0.38 (0.35 to 0.47), merge 0.14 (0.08 to 0.15) | 3 | Missed: [each row is a separate read and extent](merge-time.md) |
| `shapes` | Bytes moved follow live bytes | With 75% deleted, at most 0.51 read, 0.28 written, 0.69 sent per live byte | 3 | Met |
| `leader` | No request over 2 s when a tablet leader is killed | At most 0.20 s | 2 | Met |


In this `plot` of the first release, a rack of 3 of the 18 nodes dies at second 15. Repair runs from second 31 to 68, and the split resumes at second 51.
The p99 is above 50 ms in 2 of 121 samples, with a maximum of 60 ms. No request was refused.
