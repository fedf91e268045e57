# The disk throttle

The [scheduler](scheduler.md) has replaced it. Its code and tests are in commit `cc0191a`.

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

`go test -v ./internal/storage/diskthrottle`: a FIFO disk with 5 ms per operation and 150 MiB/s, Poisson reads of 88 KiB, and a wave that offers 125 MB/s in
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

## The feedback reacted to chance

At half of the peak load the wave stayed near 11 MB/s per node. A simulation of 18 throttles (`cluster_test.go`) gave the same rate even when the wave delayed no read at all.

- About 1 in 150 reads exceeds 1.15 times the p99 by chance, which is the share at which the feedback balances.
- Every delayed read lowered the limit, but another read raised it only if a slice was queued at that instant.
- A piece waits for 9 nodes, so the wave moves at the lowest of their limits.

Cells give MB/s per node and the ratio of the p99. A part in flight slows the simulated reads by the share in the heading.

| Variant | 0% | 10% | 30% |
|---|---|---|---|
| Before | 10, 1.01 | 11, 1.11 | 10, 1.32 |
| A: delayed from 1.35 times the p99 | 20, 1.01 | 14, 1.14 | 13, 1.42 |
| A, and B: reads count for 80 ms after a slice has queued | 165, 1.01 | 14, 1.14 | 13, 1.39 |
| A, and C: dense reads share one step | 48, 1.01 | 13, 1.13 | 11, 1.34 |
| B and C | 8, 1.01 | 8, 1.09 | 8, 1.27 |
| A, B and C | 124, 1.01 | 15, 1.15 | 11, 1.37 |
| And D: the baseline is a mean over several seconds | 136, 1.01 | 16, 1.14 | 9, 1.31 |
| And E: the floor follows the mean slice, not the fastest (shipped) | 149, 1.01 | 15, 1.14 | 10, 1.32 |

On the simulated hard disk it gives 12.8, 16.4 and 33.7 ms at 6.6, 15.4 and 25.2 MB/s.

`--measure latency --rate 2300` on quiet 32-vCPU machines, with waves of 20 to 30 s. Cells give the wave's MiB/s sent and the ratio. Each row alternated on one machine.

| Variant | Before | The variant |
|---|---|---|
| No feedback, pauses of up to 20 ms | 103, 1.78; 191, 1.38; 222, 1.28 | 216, 1.21; 209, 1.20; 216, 1.29 |
| A to D | 161, 1.37; 201, 1.32; 177, 1.41 | 101, 1.18; 161, 1.18; 106, 1.28 |
| A to E, balanced at 1 in 100 | | 137, 0.91; 244, 1.41; 255, 1.47 |
| A to E | 219, 1.24; 170, 1.19; 216, 1.22 | 245, 1.22; 186, 1.00; 128, 1.40 |
| A to E, without the read-back before the wave | 143, 1.26; 143, 1.16; 135, 1.20 | 143, 1.22; 154, 1.13; 177, 1.17 |

**On this cluster the gain is within the noise.** Its wave shares processors with the clients, and more speed costs latency: 250 MiB/s nearly uses up the factor of 1.5.
The change was kept for the simulated case of a harmless wave, which was not measured on separate machines. Ratios of 1 and below come from a busy host in the run without a wave.

- A log of the limits showed a threshold of 2.0 to 2.4 ms, which 0.2 to 0.7% of the reads exceeded both with and without the wave. Without E the limit was still rising after 20 s in two of three runs.
- The benchmark reads its puts back just before the wave. That burst probably raised the old baseline, and with it the old rate; D is meant to ignore it.
- The demo's split on 2 cores of an overloaded machine took 8.5 to 10.0 s before and 8.8 to 9.6 s after. Its reads took seconds, so the minimum rate is the intended one there.
