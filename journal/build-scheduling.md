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

## Keeping both directions of each link busy

The socket counters of each node over a capped split showed a plateau of 73 to 83% of the cap, and then a tail of a quarter of the wave.
Receivers idled for seconds: a piece kept its whole load while it waited for its last source. Pieces of whole rows took seconds each.

Load is now the number of unfinished transfers, rows are cut into pieces, parity slots are balanced too (across racks where that changes no quality),
and reservations rotate over the open volumes. The sweep ran six clusters at once on a quiet machine, each with 1 GiB, 256 KiB chunks,
a cap of 2.5 MB/s and the new placement. Figures are shares of the even bound, one run per cluster. Identical settings differed by up to 7 points between clusters.

| Load of a piece | Load limit | Piece, ms of the cap | Share |
|---|---|---|---|
| 4 until it ends (before) | 16 | 250 | 65%; 65% with 16 MiB volumes |
| Its unfinished transfers | 16 | 250 | 78% |
| The same | 32 | 250 | 77% |
| All its transfers until it ends | 16 | 60 | 72% |
| Its unfinished transfers | 16 | 60 | 78, 82% |
| The same | 32 | 60 | 83% |
| The same, with a window of 32 pieces | 32 | 60 | 77, 81, 83, 84%; 80% with 16 MiB volumes |
| The same | 32 | 25 | 86% |

- Placement has no paired measurement. The old scheduler on the old placement reached 58% once, on a busy machine.
- Wrong guesses, each within 2 points and not kept: admitting the volume with the most remaining bytes first, weighting receives 5 to 2 or sends 4 to 1,
  a limit of 64, and three times the active volumes.
- What remains is a plateau near 90%, and the first and last second of the wave.

`bench/compare.sh --systems restripe --measure cap` on a quiet machine, one run each, and four uncapped cold splits of 4 GiB on one cluster:

| Piece, least size, load limit | Even bound | Busiest node's bound | Highest second: sent, received | Uncapped, s |
|---|---|---|---|---|
| Before (capped: 2 GiB, 6 cores of a shared machine) | 65.3% | 93.3% | 102.7%, 100.4% | 1.39 to 1.45 |
| 40 ms, 64 KiB, 32 | 84.7% | 94.3% | 101.3%, 101.5% | 1.44 to 1.52 |
| The same, at most 1 MiB | | | | 1.53 to 1.63 |
| 125 ms, 256 KiB, 24 (chosen) | 82.3% | 93.1% | 102.2%, 100.4% | 1.41 to 1.59 |

With 64 KiB pieces a paused split moved 5.6% more than the minimum, over the 5% that its test allows; with 256 KiB it moved 3.7% more.
The highest second counts all sockets. The likely cause of its excess is Raft and the controller's requests on top of a saturated conversion class; that was not confirmed.
After the loss of a rack (576 MiB, 100 Mbit/s, one run each), network, disk reads and disk writes were 1.31, 2.41 and 1.02 times the minimum before,
and 1.32, 1.49 and 1.20 with 40 ms pieces.

## Placement without shared state

Each tablet balanced the second-half and parity slots of its own volumes. With 1,000 tablets of a few volumes each, that is as good as random.
Loads in the cluster map would come too late, because all tablets open their first volumes at once. Systematic sampling needs only the volume's number.

| 9,000 volumes on 4,000 equal nodes in 33 racks | Mean per node | Most, drawn at random | Most, sampled |
|---|---|---|---|
| Second-half slots | 13.5 | 28 | 15 |
| Parity slots | 6.75 | 16 | 8 |
| All slots | 33.75 | 59 | 36 |

These are counts from `placement.PlaceVolume` with consecutive numbers, which takes 2.2 ms instead of 0.5 ms at that size. The cohort is still drawn
at random, so several cohorts, or tablets that fill at different rates, leave gaps in the numbers and approach the random result.
With 18 nodes it gained nothing by itself: 76.9% of the even bound in one run on a busy machine.

## Ending together

In that run the volumes had 15 to 32 MiB per shard, and the links began to idle after two thirds of the wave. Runs on the busy machine
varied by more than any option gained, so the options were compared in a fluid simulation: 18 nodes with max-min fair links, 16 volumes whose sizes
vary by 20%, and the mean of 12 placements. Unchanged, it gave 77.6% of the even bound and 89.3% of the busiest node's, against 79.6% and 89.4% measured.

| Simulated change | Even bound | Busiest node's bound |
|---|---|---|
| Random placement | 65.9% | 90.6% |
| Pieces of 49 instead of 125 ms | 78.5% | 89.7% |
| Those, a load limit of 40 and a window of 32 | 81.0% | 92.4% |
| Admit the volume that had the most bytes left when it asked | 81.2% | 91.6% |
| Admit the one that had the largest share left | 82.0% | 92.5% |
| The same, and pieces of 49 ms | 84.3% | 93.2% |
| The same, and a load limit of 32 (chosen) | 85.5% | 93.8% |
| Pieces of 20 ms, a load limit of 64 and a window of 100 | 88.3% | 94.7% |

- Refreshing the priority of waiting calls gave 86.0% with the old pieces, and would need 8 more calls per piece.
- Wrong guess: that the busiest sources should never build. Excluding those above 92% or 80% of the mean total lost 1 and 11 points.
- Frames may use 95.4% of this cap, so 90% of the even bound would need links that are balanced and busy to 94%.

`bench/compare.sh --systems restripe --measure cap` on a quiet machine. The first two rows alternated.

| | Seconds | Even bound | Busiest node's bound | Highest second: sent; received |
|---|---|---|---|---|
| Before | 38.1 | 79.9% | 88.9% | 97.9%; 97.7% |
| Sampled placement and the chosen row | 35.8, 35.5 | 85.1, 85.7% | 92.6, 92.3% | 98.2, 100.3%; 97.2, 96.9% |
| And paced starts of builds, and at most 4 checks a second (8271d92) | 36.5, 36.3, 36.2 | 83.3, 83.6, 83.9% | 90.6, 91.6, 91.3% | 97.8, 97.8, 98.1%; 98.6, 97.3, 98.4% |

The likely cause of the 100.3% is the root, which checked a young wave every 10 to 40 ms outside the cap; that was not confirmed.
The last row waited 68, 33 and 14 vCPU-seconds for the host, against 7 to 12 in the others. Its two changes were not measured apart.

No choice of builders reaches 90% of the even bound with such a placement. Building a row costs any candidate 2 more chunks sent and 5 more received.
In one cluster the nodes had to send 91 to 141 MiB as sources, and to receive 38 to 73 MiB as targets. Even if any node could build any row, the busiest direction would carry
163.4 MiB against a mean of 152.7; the measured one carried 169 MiB, with headers and Raft. With frames at 95.4% of the cap, the limit is 89.2%. That run reached about 82% on a busy machine.

## Conversion during a repair

A node admitted no conversion while it worked for a repair. A rack's repair involves every node, so the split stood still for 48 s.
The classes have separate caps, and the disk throttle serves repair first, so the rule now applies only if the caps add up to more than the link.
In one run of `--measure plot --rate 100` on 4 cores of a busy machine, repair ran from second 30 to 73. The split resumed at second 47, as volumes were repaired,
and rose from 3 to 46 MiB/s by the end of the repair. It moved about 1.1 times the minimum over the network. With 18 nodes almost every volume needs
the repair first. The effect on the repair's duration has no paired measurement.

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

`go test ./internal/control/controller -run - -bench Tablet`, for one tablet of 1,000 volumes on 4,000 nodes, without the reads of changed records:

| | Time |
|---|---|
| Queue the repairs of a rack, deciding each with its placement | 5.3 s |
| The same, with placement left to the worker | 22 ms |
| One pass of the scheduler | 0.19 ms |
| One summary | 0.23 ms |

A map from nodes to volumes was not needed: the 22 ms include a scan of every cached volume.
