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

## Results

Single simulated runs, in seconds, planned / actual. The constants were fitted to earlier runs of the same scenarios with another seed. No physical hard disk was used.

| Disks and limit | First drain | Later drains | Split |
|---|---|---|---|
| Hard disks of 150 MB/s with clients, 4, 8 and 16 GB | **3.0 / 6.0**, and 6.7 / 6.0 with the other seed | 8.2 / 6.9 | 5.0 / 4.3; **7.9 / 6.2**; 12.5 / 11.2 |
| Hard disks of 30 MB/s | **4.5 / 19.9** | 22.0 / 19.9; 22.1 / 20.1 | **25.6 / 19.5** |
| Other disks of 4 MB/s | **0.5 / 23.5** | 21.4 / 21.1; 25.0 / 25.9 | 19.4 / 19.2 |
| Shared conversion caps of 5 MB/s per host | | | 11.8 / 11.8 |
| Conversion caps of 250 or 100 KB/s per node, with 2.5 s for the start | 19.6 / 19.0; 13.3 / 12.0 | 21.3 / 20.1; 14.4 / 13.4 | 40.5 / 53.6; **74.7 / 100.6** |

Bold figures miss 25%. The first estimate for an unusual disk cannot be right. In the 3.0 s case the simulator had loaded its data without charging disk time, which probably made the nodes take their disks for flash.
The slow hard disks were measured only by reads, and their writes cost less than 2.5 times those. Under the lowest caps, a burst's packets weigh more than the shares allow for.

On 18 real processes with 100 Mbit/s each, a drain was planned at 27.2 s and took 25.2. A split was planned at 41.3 s, and took 103.6 s around a window that the clock closed for 60 s.
