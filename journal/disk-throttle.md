# The disk throttle

## Problem

The network cap of 125 MB/s is most of a hard disk. On a simulated one, a wave at that cap raised the read p99 from 24 to 606 ms.
A fixed 10% of disk time is no answer either: it would slow a wave on an idle cluster, and 18 local processes that share one SSD would each
count the others' I/O as their own disk time.

## Design

One number controls the throttle: the mean bytes of background I/O in flight. Above one slice it is a queue depth, and below it a share of the time.
"Disk time" is thus needed only with one I/O in flight, where it is that I/O's duration.

- Its ceiling is 10 ms of work at the *peak* rate of recent slices. A mean would fall whenever other processes use the disk.
- It falls when a client read that overlaps background I/O is slow compared with the p99 of those that do not. Both kinds are sampled at the same time, so a change of client load moves both.
- It rises per undelayed read and not per second, so the share of delayed reads does not depend on the read rate.

## Simulation

`go test -v ./internal/diskthrottle`: a FIFO disk with 5 ms per operation and 150 MiB/s, Poisson reads of 88 KiB, and a wave that offers 125 MB/s in
4 MiB pieces, for 5 minutes of virtual time. Cells give the read p99 in ms and the wave's MB/s. Each of the last four rows changes one thing in the shipped throttle.

| Variant | 5 reads/s | 30 reads/s | 90 reads/s |
|---|---|---|---|
| No wave | 9.2 | 12.4 | 23.9 |
| No throttle | 45, 125 | 340, 110 | 606, 67 |
| Shipped | 13.4, 7.1 | 15.2, 10.2 | 32.1, 16.8 |
| Slices of 4 MiB | 35.2, 15.3 | 35.7, 14.9 | 40.8, 15.2 |
| No feedback, only the ceiling | 18.0, 62.9 | 24.7, 53.9 | 48.2, 32.4 |
| No wait for a moment without client I/O | 13.4, 6.8 | 16.4, 6.9 | 32.9, 9.2 |
| A read is delayed from 1.4 times the p99, not 1.2 | 13.1, 7.2 | 15.8, 12.5 | 33.8, 22.5 |

The ceiling alone meets 50 ms. The bound of 1.5 times needs the feedback, and costs a hard disk half to nine tenths of the wave's speed.
Without clients the hard disk moves 72 MB/s. A simulated SSD reaches the network cap alone, with 2,000 reads/s, and shared by 18 processes.

## A local cluster

18 processes on one SSD of a quiet 32-core machine, 3 GiB of objects from 4 KiB to 8 MiB, a warm cache, and `restripe bench run --rate 2000`
during repeated merges and splits at the 10% cap. Median and range of three runs.

| Set-up | Split without clients, s | Read p99 without a wave, ms | With waves, ms |
|---|---|---|---|
| 10 Gbit/s, no disk throttle | 2.02 (1.96 to 2.26) | 7.6 (7.1 to 8.2) | 223 (85 to 289) |
| 10 Gbit/s | 2.09 (2.00 to 2.15) | 7.9 (7.4 to 7.9) | 134 (86 to 262) |
| 10 Gbit/s, all files in memory (tmpfs) | | 8.4 (7.5 to 17.2) | 779 (236 to 2,308) |
| 3 Gbit/s | | 9.1 (8.0 to 9.7) | 355 (225 to 381) |

The throttle does not slow an idle cluster, and **it does not bring this p99 under 50 ms**. The delay is not the disk's: it remains on tmpfs.
Nor does it follow the cap, which suggests a burst at the start of a wave, such as TLS handshakes or the first use of build memory. [The causes](wave-latency.md) were found later, and changed the feedback.
The throttle cannot see it, because it times only the shard read. The last two rows are from 6 s runs and the others from 10 s runs.

## What failed

- The first version took every read that did not overlap a slice as the baseline. Reads that queued behind a delayed read raised that baseline, which
  allowed more background I/O: the p99 was 21.4 and 38.1 ms at 30 and 90 reads/s. A read now counts as overlapping until the clients' queue has emptied.
- Letting repair skip the wait for a moment without client I/O changed nothing (1.06 MB/s both ways at 165 reads/s), and was removed.

## Limits

- A slice is measured in bytes, so one that consists of many small ranges takes a hard disk longer than 10 ms.
- The simulation measures one disk. A read of 12 chunks sees the slowest of 12.
- No physical hard disk was measured.
