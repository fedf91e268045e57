# Scheduling builds

All runs are 18 processes on one 32-core machine that other jobs kept at a load average of 100 to 480, unless marked as quiet.
Byte ratios are little affected by that. Durations are pessimistic, and uncapped ones vary by a factor of 3.

## Problem

A capped split (3 GiB, 400 Mbit/s links, 5 MB/s per node) took 47 to 61 s, where evenly spread bytes allow 24 s. Each batch was
divided evenly among the three parity nodes, so the node with the most parity slots received twice the mean. With nodes going down, a split
on separate machines moved 2.4 to 2.9 times the minimum. Each pass of the scheduler and each summary decoded every volume of a tablet.

## Who computes a piece

A source can compute at the cost of a target: 5 inputs and 3 outputs against 6 and 2 in a split, 11 and 1 against 12 and 0 in a repair.
That gives 9 or 13 candidates. No tablet knows their backlog, so the dispatcher queues at all of them and takes the first ticket.

| Change | 3 GiB in 16 volumes | 1.5 GiB in 24 MiB volumes, 100 Mbit/s |
|---|---|---|
| Even share of the bytes at the cap | 24 s | 49 s |
| Before | 61.1 s | 93.9 s |
| Admission, sources as builders, no barrier | 42.7 s | |
| And second-half slots balanced at placement | 37.2, 40.9, 41.0, 41.2 s | 71.8 s |

- With 16 volumes the busiest source must send 120 to 141 MiB, against a mean of 114 MiB including outputs, and no scheduler can change that.
  Balanced placement narrowed the range of those bytes from 32-59 to 40-45 MiB with many volumes, and little with 16, whose sizes differ.
  A tie-break that rotates by tablet was added afterwards and has no separate measurement.
- Wrong guess: too few pieces in flight. Piece and node loads of 4/16, 4/24, 2/12 and 6/36 took 41.5, 39.6, 41.5 and 40.2 s. With 6/36 the busiest source
  was at its cap throughout, and had still accepted pieces that were a sixth of its bytes. More in flight also loses more in a crash.
- With 12 MiB volumes (even share 17.9 s): 27.4 s as built, 28.0 s with twice the load and a window of 32, 26.1 s with 36 volumes per tablet instead of 9,
  and 24.6 s with both. One run each. Each active volume holds a waiting call per candidate, so the limit stayed.
- Not built: telling each node its remaining bytes, so that the busiest source never computes.

## Failures during a split

576 MiB at 100 Mbit/s. Figures are multiples of the minimum, as network, disk read, disk write. The wave is 19 s long at the cap, and about a
third of it is in flight at any time, so these overstate the loss of a long wave.

| | Two nodes down for 15 s each | A rack of 3 lost |
|---|---|---|
| Before | 1.49, 1.94, 1.16 | 1.86, 2.28, 1.42 |
| Wait for down nodes, audit a restarted target, suspend for a repair | 1.40, 1.95, 1.04 and 1.41, 1.68, 1.07 | 1.25, 1.59, 1.09 and 1.35, 1.77, 1.15 |
| And no decoding before the failure detector's verdict (not kept) | 1.41, 1.63, 1.10 | 1.39, 1.60, 1.12 |

Wrong guess: that the remaining excess came from pieces that decode around a crashed source in the second before it counts as down.
Failing those pieces instead changed nothing measurable. That leaves the pieces in flight, and the finished ones behind a failed one,
because progress is one block offset.

## Small objects

Objects of 64 to 512 KiB alternate among 8 to 12 used slots, and each count had its own plan, so each row was an I/O. Unused slots are zeros, so
the widest plan serves all rows. Padding them on the wire would exceed the stated bound, so the builder fetches only stored blocks and fills in the rest.
Together with up to 8 concurrent reads per request, an uncapped split of 1 GiB went from 2.06, 3.21 and 7.50 s to 0.85, 1.65 and 1.91 s, in alternating runs;
16 MiB objects took 0.77, 1.29 and 1.82 s. The two changes were not measured apart. Disk reads fell from 1.018 to 1.006 times the minimum.
With 75% deleted, the network moved 1.007 and the disks read 1.019 times the minimum of the live bytes. That split took
0.88 to 2.25 s for 265 MiB, which is about 0.2 to 0.4 of the large-object rate in the same rounds: each surviving row is still one read and two writes.

## The volume index

`go test ./internal/controller -run - -bench Tablet`, for one tablet of 1,000 volumes on 4,000 nodes, without the reads of changed records:

| | Time |
|---|---|
| Queue the repairs of a rack, deciding each with its placement | 5.3 s |
| The same, with placement left to the worker | 22 ms |
| One pass of the scheduler | 0.19 ms |
| One summary | 0.23 ms |

A map from nodes to volumes was not needed: the 22 ms include a scan of every cached volume.
