# The speed of the new wave engine

Real processes are 18 nodes on a 32-vCPU virtual machine that ran nothing else. Profiles are `perf record -a`, and `/proc/diskstats` sampled every 25 to 500 ms.

## The uncapped split and repair

The processors were 75% idle in a split and 73% in a repair, and the busy part was flat: AES-GCM 4% of all time, copies 3%. The disk moved a steady 2.3 GiB/s,
which is what `fio` reads into small pages (2.2 to 2.4, against 2.8 to 2.9 into huge ones). The [earlier attempt](split-speed.md) advised huge pages for the Go heap,
and gained less, probably because the heap reuses small pages that it has already faulted in.

| Design | Split of 4 GiB, s | Repair, s |
|---|---|---|
| None | 1.48, 1.43, 1.60, 1.56 | 1.60, 1.72, 1.73 |
| All large buffers in a mapping of huge pages | 1.20, 1.29 | 1.34 |
| And batches of 2 MiB, twice as many in the split | 1.41 | 1.27 |
| **Direct reads through 4 bounce buffers of 4 MiB in huge pages** | 1.17, 1.45 | 1.30, 1.50 |
| 4 of 2 MiB | 1.20, 1.43 | 1.43, 1.38 |
| 2 or 8 of 4 MiB | 1.35; 1.30 | 1.27; 1.43 |
| 8 of 1 MiB | 1.47 | 1.31 |
| 4 of 4 MiB, and twice the load limit | 1.37 | 1.54 |

Buffers outside the heap would leak for good wherever one is not released. Bounce buffers cost a copy and 18 MiB, and apply from 512 KiB on, so not to the batches of a low cap.
They probably gain nothing on a disk with a deeper queue, which was not measured.

**Both targets stay missed.** With huge pages the steady part of a split moved about 2.9 GiB/s, where `fio`'s mix reached 3.0 to 4.2. The disk is idle for about
0.07 s before it (the command, seals and audits) and 0.1 s after it (commits and polls), against a roofline of 0.7 to 0.9 s. Direct writes were not tried.

## The split beside clients

Splits at 1,500 requests/s, repeated on one cluster. With the earlier layout of small objects, 6 GiB took 8.6 s, 4.7 s without the disk queue, and 4.7 s without the pace too.
Its first second had a read p99 of 51 to 131 ms. With staging that peak is gone, and the same data set sends half of the bytes, since staged rows are not split. So rates are no longer comparable:
the first release needed about 31 s for 8 GiB, and this version 3.5 to 6.3 s.

| Design | 12 GiB, one cluster, s | 8 GiB, first split of a cluster, s |
|---|---|---|
| None | 10.2 (the first), 4.7 | 3.5, 5.7 |
| A window of 25 ms, and a delay at the initial share does not end the slow start. In the second column the window needs fast client reads | 4.7, 4.7 | 6.3, 4.0 |
| No disk queue | 4.5 | |
| No disk queue and no pace | 4.3, or 1,015 MiB/s | |

None was kept. In a fast run the throttles cost a tenth, the rate peaks at about 1,500 MiB/s, and the start and the tail take 2 s.
In the slow runs the disk completed 200 to 350 flushes per half second instead of 500 to 700, so the host's disk is the likely limit. Also, one scheduling delay of 22 to 32 ms in the slow start
left nodes at 6% of the cap, from which they need 7 s. Ignoring it showed no gain beyond the noise, and would be a risk on small machines.

## The capped split

Wrong guess: that placement alone made it slower. With equally even placements the steady rate was 80% of the caps' sum, against the first release's 92%. Three batches per node leave its links idle too often.

| Design | Simulated 2 GiB: s; steady MB/s per disk | One real cluster, 3 GiB, s |
|---|---|---|
| 3 batches of 180 ms of the cap | 23.0; 4.2 | 33.8 |
| 4 or 6 of them, which a failure would waste | 22.6; 4.6 and 22.7; 4.8 | |
| **6 of 90 ms** | 21.6; 4.8 | 29.0 |
| And 2 jobs per builder | | 32.4 |

The price is twice the disk operations at caps from 5 to 23 MB/s, and reads of 1.012 instead of 1.008 times the minimum. Repairs were not measured so, and keep 3.

The rest is uneven data. In some loads one of the 16 volumes got 3 times the mean, probably because gateways avoided nodes that the saturated disk made slow, and such splits took up to 51 s.
The busiest nodes also still build almost their share. Staging volumes took positions on the placement ring from the others, which a test shows as 2 to 10 source slots per node instead of 6. Each kind now has its own pass.

## Hard disks

Simulated disk time in a split of 12 GiB with the earlier layout, at 47.7 MB/s: background transfers 32%, their seeks 18% and syncs 6%, client reads 16% and writes 17%, idle 11%.
Most client operations cost the background a second seek. The split of 4 GiB has only 84 batches, and its disks were idle for 25%.

| Design | Split, MB/s | Repair, MB/s |
|---|---|---|
| None | 31.0, 38.5 | 39.1, 42.1 |
| Client writes wait up to 30 ms for the end of a transfer | 34.5, 34.9 | 41.8, 44.6 |
| Up to 50 ms. At 12 GiB: 49.5, and a put p50 of 85 instead of 59 ms | 31.7, 32.1 | 40.5, 42.5 |
| And twice the load limit | 37.0, 37.2 | 39.3, 44.7 |
| **None, with [staging](small-objects.md)**, which halves the clients' disk time | 43.3, 43.4, 47.4 | 55.7, 56.8, 61.4 |
| The same at 12 GiB | 67.0 | 64.4 |

## The merge

It took 0.38, 0.41 and 0.38 s against the first release's 0.34, 0.33 and 0.31, and 0.37, 0.40 and 0.37 without its samples. It causes twice the flushes and writes,
which compete with the discards of the unlinks. The benchmark's small objects now open staging volumes, which are merged too, and each audit and deletion asks the root first. Those two were not measured apart, and nothing was changed.

## Final runs

Commit 2a774be. The first release alternated with it in the first two tables. Waits for the host's CPUs were 1 to 13 s there, and 466, 242 and 147 s in the three runs of `split`.

```
run  split roofline  merge, release  merge  split, release  split  repair s (roofline), release  repair
1    5.64            13.8            10.1   2.91            3.15   1.61 (0.95)                   1.38 (0.98)
2    4.29            11.6            9.59   2.74            2.90   1.77 (1.05)                   1.56 (1.05)
3    4.53            12.4            8.90   2.62            2.89   1.98 (0.97)                   1.47 (0.99)

           PUT 4K       PUT 1M      PUT 16M      GET 4K        GET 1M       GET 16M
1 release  3144 (5.14)  617 (19)    1221 (15.3)  13211 (1.28)  3187 (7.07)  5614 (4.14)
1 new      2731 (6.3)   505 (20.1)  1302 (10.9)  11900 (1.4)   3294 (6.57)  4989 (4.53)
2 release  3137 (5.08)  613 (18.3)  1085 (11.3)  12642 (1.28)  3062 (7.19)  5430 (4.2)
2 new      2687 (6.25)  511 (20.3)  1213 (10.3)  11493 (1.4)   3192 (6.5)   5447 (4.16)
3 release  3149 (5.06)  618 (18.7)  1269 (10.3)  12266 (1.31)  3116 (6.91)  5834 (3.97)
3 new      2722 (6.12)  622 (17.8)  1450 (9.5)   12022 (1.34)  3524 (6.05)  5678 (4.09)
```

The stall of 16 MiB puts did not recur in 7 runs. The slower small puts were [profiled later](put-cost.md), where the split was also repeated with packed data. Here it sent 366, 682 and 407 MiB/s, against 196, 175 and 165 in earlier runs of the first release.

## Uncapped at 8 GiB

The idea was that the start and the end weigh less in a larger run. All runs have 18 processes on an idle 32-vCPU machine and a cold cache, and there are three of each.

| `bench/compare.sh --measure conversion,repair --size-mib 8192` | Before the [new admission](wave-rate.md#the-second-round) | With it |
|---|---|---|
| Split, GiB/s, against rooflines of 4.6 to 5.7 | 2.72, 2.43, 2.35 | 2.37, 2.43, 3.16 |
| Its CPU s/GiB | 2.7 to 2.8 | 2.8 to 3.0 |
| Repair, share of the roofline | 56 to 58% | 51 to 62% |

On another such machine, the data was loaded as 12+3, the nodes were restarted, and the disk rested for a second. No roofline was measured there.

| Variant | Split, s | CPU s |
|---|---|---|
| None | 1.96, 1.91, 1.91 | 22 |
| Writes that are neither synced nor written back, as a bound only | 1.61, 1.40, 1.54 | 21 to 23 |
| Written back, but not synced | 3.46, 1.80, 2.15 | 20 to 23 |
| 6 batches of 1 MiB | 2.39, 2.06, 2.16 | 25 to 26 |
| 6 batches of 4 MiB, with three times the memory | 2.05, 1.94, 2.04 | 22 to 24 |

That is 4.2 GiB/s. The disk moved a steady 3.3 to 3.8 GiB/s in the split and in a repair, in reads of 2 MiB, so neither syncs nor the number of batches limit it.
Whether the machine or the procedure explains the difference from the first table was not established.

The CPU profile of a first split is flat: page faults 14%, AES-GCM 13%, copies 9%, and GF(256) arithmetic with its check 6%. AES-GCM alone costs 0.5 s/GiB of a roofline of 0.65. Nothing was changed.
