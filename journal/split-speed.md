# The uncapped split and its roofline

## Problem

The split reached 121% of the roofline that `--measure limits` computed, so that was no bound, and the headroom was unknown.
Unless marked as busy, runs are cold splits of 4 GiB on 18 processes of a quiet 32-vCPU virtual machine.

## The roofline

The virtual disk has one queue of 256 entries without indirect descriptors, and each physically contiguous part of a buffer takes an entry.
One direct read of 1 MiB into small pages can fill it, whatever the queue depth. On a busy machine, alternately, `fio` read 910 and 778 MB/s into small pages,
and 2,775 and 1,923 MB/s into huge pages. It wrote 1,039 and 468 against 2,037 and 1,424 MB/s.

`limits` now uses huge pages, does not refill its buffers, takes the best of three settings, and also reads and writes at once.
Two runs gave split rooflines of 5.62 and 5.28 GiB/s, so **the split is at about half of its roofline**, and misses the target of 70%.
The bound syncs once per file. With a sync per 4 MiB, as in a build, the mixed run took 1.81 to 1.91 s instead of 1.55 to 1.68 s on a busy machine.

A conversion's time also included the script's reading of the process counters. It is now that of the command alone, for every system.
That is no gain of the product, and the peers have not been timed this way.

## Options

A profile on a busy machine was flat: AES-GCM 12%, copies 11%, GF(256) arithmetic with its check 8%, page faults 5%, TLS handshakes 4%.

| Change | GiB/s | CPU s/GiB |
|---|---|---|
| None, 9 runs | 2.77 (2.60 to 3.00) | 2.98 to 3.54 |
| Build buffers in huge pages, alternating with those | 2.93 (2.62 to 3.05) | 2.75 to 3.34 |
| And pieces of 2 instead of 4 MiB | 2.90, 2.61, 2.83 | 3.22 to 3.60 |
| Or pieces of 1 MiB | 3.04, 2.73, 2.80 | 3.61 to 3.83 |
| Or pieces built in parts of 1 MiB | 2.73, 2.98, 2.48 | 3.42 to 3.86 |
| Or `GOMAXPROCS=4` | 2.65, 2.75, 2.83 | 3.01 to 3.41 |
| Or the command waits on the root for the end instead of polling, 6 runs | 2.65 to 3.26, against 2.80 to 3.27 | |

None was kept. Huge pages cut the page faults of a first split from 559,000 to 53,000 and won 7 of 9 pairs. But their median lies within the range without them,
and a storage node's peak memory rose from 223 to 245 MiB (one run each), with a limit of 256. The commit "Back the buffers of builds with huge pages" has them,
and "Allocate the buffers of builds in small pages again" removes them.

- Wrong guess: that the disk's queue limits the split as it did `fio`.
- Wrong guess: that smaller pieces would shorten the start and the tail enough to pay for their calls and syncs.
- Not built: direct writes. With a sync per 4 MiB, `fio` took 1.75 to 2.16 s buffered and 1.81 to 1.91 s direct.

What separates the split from the bound was not isolated.

[A later profile](wave-speed.md#the-uncapped-split-and-repair) showed that small pages do limit it, once a read really lies in huge ones.
