# Ring positions of a few volumes

## Problem

On 18 nodes a capped split of 4.7 GiB took 28.5 s, where the sum of the caps allows about 15. The target is 1.3 times that limit.
The bucket lies in 4 general volumes and 1 packed one, and a pass of the ring has 6 positions. So one position that is used twice gives 6 nodes half as much again to send as the others.

## Changes

`bench/split-limit.py`, with all sizes and the link halved, alternately on 4 cores of a shared machine. "Bound" is the dry run's least time for the placement.

| 18 nodes, volumes of 512 MiB | 2,048 + 360 MiB: s | Bound | 2,500 + 360 MiB: s | Bound |
|---|---|---|---|---|
| The sum of the caps | 15.1 | | 18.0 | |
| Before (901df657), one run | 28.8 | 19.6 | | |
| **One sequence for general and packed volumes** (514ecf77), one run | 21.3 | 17.0 | | |
| The same with the [prefetch](start-stall.md) (211a35c4) | 27.6 to 28.6 in 5 runs | 19.3 to 20.0 | 30.7, 31.7, 34.6 | 21.7 to 25.8 |
| **And a sparse volume passes on its position** (d0caf62a) | 22.4, 22.5, 26.0 | 17.1 to 18.3 | 23.9, 23.9, 24.0 | 18.8 |

**One sequence.** With a sequence per kind, packed volume 0 had the nodes and slots of general volume 0. The tablet chooses the sequence in its call, so a root of the former release serves it.
A tablet of the former release keeps its own sequence, which only makes placement less even. No format level is needed.

**Vacant positions.** The first change alone is fragile. Each volume that fills up gets a successor, which holds a few rows when the load ends. `gc` compacts it, and its position stays vacant.
The run of 21.3 s had one such volume. Those of the next row that were examined had two or more, so the packed volume began the next pass.
Wrong guess: that the prefetch had lost an index. The volume IDs showed the additional successors. Whether the prefetch makes them more frequent was not measured.

A leader now remembers the index of each gateway volume until half of it is reserved, which is the threshold of compaction. If a collection with compaction or a wave outdates the volume earlier, the next volume takes that index.
A collection without compaction [must not do so](bugs/f1200-collections-pin-the-ring-position.md).
A new leader knows none of them, and leaves the gaps. The run of 26.0 s had a worse placement, which was not traced.

Both changes together, against 901df657, three alternating runs each:

| Nodes, data, volume size | Sum of the caps, s | Before, s | After, s | After / limit |
|---|---|---|---|---|
| 18, 2,700 MiB, 128 MiB | 14.1 | 18.1, 18.3, 18.4 | 18.0, 18.3, 18.3 | 1.27 to 1.30 |
| 30, 2,700 MiB, 256 MiB | 12.7 | 21.9, 22.5, 23.2 | 17.8, 18.2, 20.6 | 1.40 to 1.62 |

At the full size of 4,096 + 720 MiB, on 32 idle cores, d0caf62a takes 22.6, 23.3 and 24.6 s, or 1.50 to 1.64 times the limit.

## What stands in the way

**The target is met only from about 3 passes of volumes on.** With 21 volumes on 18 nodes the placement allows 1.04 times the limit, and the split takes 1.23 to 1.26 times what the placement allows.
That factor is the [start, the tail and the strict cap](wave-rate.md#what-remains), and leaves 4% for placement. Five volumes on six positions needed 7 to 21%.
They also take 1.3 to 1.5 times their bound, because the busiest sources still build.

| Not adopted | Split of 4.7 GiB in a prototype | Reason |
|---|---|---|
| A whole pass of open general volumes | 24.1 to 24.9 s | Little gain alone |
| And the packed data in 6 volumes | 18.5 to 20.4 s | Those volumes are sparse, so compaction would copy them again (inferred) |
| A lower load limit for builders; no batch while a node serves 10 transfers | 27.3 to 29.6 s, as without them | No gain |
