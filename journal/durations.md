# One estimate of durations

## Problem

The advice, the dry run of a wave and that of a drain each had a formula, and none knew a disk. With 10 Gbit/s for each hard disk, a drain was planned at 375 MB/s and ran at about 115.
The advice also projects a failure rate over twice the wave's duration, so a short estimate converts too late.

## Decision

`controller/duration.go` takes what each node must read and write, and returns the slowest of the links' caps, the busiest disk and the mean disk at 85%, plus 2 s for the start. The advice passes it an even spread.

| Source of a disk's rate | Verdict |
|---|---|
| A setting | The operator does not know what a disk delivers beside its clients |
| A constant for hard disks | Only until something is measured. It was 4 times too fast for a disk of 30 MB/s |
| A benchmark in the dry run | Would load 4,000 disks to answer a question, and write to them |
| Scrubs | They only read, and in order |
| **Builds: bytes per second in which one of their transfers runs or waits** | Chosen. It includes the clients' share. A window counts only if the disk is busy for half of it, because a low cap shortens the transfers, and a hard disk then seems to manage 30 MB/s |

The rates are in the cluster map, which takes changes of over an eighth. A node forgets them when it restarts.

## What the first versions got wrong

- **One rate for reads and writes.** A simulated hard disk moves 76 MB/s in a split and reads 115 in a drain. A drain was planned at 10.8 s and took 6.5. A write now counts 2.5 times on a hard disk.
- **Each node's own rate.** A node that is drained has seldom been measured: three drains of 22 s were each planned at 0.5 s. It now takes the median of its cohort.
- **The constant passed for a measurement,** so it hid that median.
