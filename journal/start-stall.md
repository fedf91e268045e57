# Slow PUTs at the start of a wave or of `gc`

## Problem

At the [site](time-breakdown.md), PUTs took up to 3.4 s in the first seconds of `gc`. `bench/start-stall.py` shows 0.4 to 1.7 s with 60 processes on 6 cores. The target is 200 ms.

The new map outdates every open volume at once. A PUT was written to its reserved blocks, was refused, and asked for a new volume. The leader then synced its map, took a ring index, and committed the volume.
The root committed one index at a time for all tablets, and a tablet held its lock meanwhile. A request could wait so for each of the tablet's 4 new volumes.

## Changes

| Option | Verdict |
|---|---|
| **A leader holds the next ring index ready.** A move leaves it to the gateways | Chosen. Opening a volume is then the one commit that any reservation needs. Each tablet leaves a gap of one index per sequence |
| **No sync of the map** for a volume of the full width, except for a term's first reservation | Chosen. The sync was never guaranteed, so nothing relies on it. A narrow volume or a refusal still follows a sync |
| **After 20 ms a request takes any usable volume**, and later ones open the others | Chosen. Without that time, a burst would put all its rows into the first volume |
| **The root commits concurrent requests for indexes together** | Chosen |
| **A gateway drops the reservations that its map outdates** | Chosen. It saves the second write, if the gateway has the map in time |
| **A sparse volume [passes on its index](ring-positions.md)** | Chosen for placement. Such a successor needs no call to the root either |
| Each tablet's own sequence | Rejected. Placement is even only for consecutive indexes |
| Open the successors before the seals | Not built. It saves no commit beyond the prefetch, and idle tablets would open volumes |
| Pace the seals of `gc` like those of a wave | Rejected; see below |

The slowest PUT in ms, with 24 tablets and 30 PUT/s, in three alternating runs. The runs on 6 and on 24 cores shared one disk.

| Cores | Version | `gc` | Split | Merge |
|---|---|---|---|---|
| 6 | 514ecf77 | 869, 1,193, 1,711 | 388, 622, 898 | 163, 195, 336 |
| 6 | The first five changes | 864, 992, 1,382 | 234, 265, 447 | 172, 187, 213 |
| 24 | 514ecf77 | 334, 415, 519 | 57, 61, 86 | 130, 135, 151 |
| 24 | The first five changes | 233, 323, 356 | 39, 61, 70 | 70, 129, 164 |
| 32 | 275d141b | 277, 331, 409 | 86, 145, 188 | |
| 32 | All six (d0caf62a) | 210, 308, 470 | 31, 71, 127 | |

On 6 cores the PUTs over 200 ms in `gc` fell from 38 to 77 to 20 to 31, and on 24 cores from 12 to 33 to 1 to 16. On 32 cores the gain in `gc` is within the noise.

Step by step on 4 cores of a shared machine, with the split first, in three alternating runs:

| Version | Split | `gc` |
|---|---|---|
| 514ecf77 | 1,194, 1,585, 1,616 | 1,065, 1,405, 1,933 |
| The first four changes, which keep the root off the path | 941, 1,036, 1,095 | 704, 783, 878 |
| And gateways drop reservations, whose gain is within the noise | 721, 910, 1,721 | 791, 1,038, 1,211 |
| And sparse volumes pass on their indexes | 668, 792, 1,048 | 397, 509, 772 |

## What stands in the way

**Waves meet the target from 24 cores on. The first `gc` misses it, and so does everything on 6 cores.** What remains is a slow machine, on which every call is slow:

- On 4 cores, the first 2 s of `gc` leave under 10% of the time idle. The one commit of `CommitObject` then takes up to 556 ms, with a median of 62. The profile has no peak: shard writes take 14%, and handshakes 9%.
- On 32 cores, the slowest PUT comes 0.1 to 0.3 s after the start, and spends 90 to 230 ms in its storage writes, which take 10 otherwise.
- A second `gc` 5 s after the first has a slowest PUT of 67 to 158 ms (6 runs). In its first half second the nodes open 97 connections, and in that of the first `gc` 673, for the audits that follow the seals. The second also has fewer volumes to seal, and this was not separated.

| Wrong guess | First `gc` on 32 cores, slowest PUT in ms |
|---|---|
| Unchanged | 217, 297, 419 |
| The seals come too fast: a quarter of the wave's interval between them | 302, 339, 409 |
| The wave's whole interval | 193, 288, 289; a second `gc` then took up to 3.5 s instead of 1.5 |
| A process's 2 threads are busy with handshakes: 8 threads | 286, 320, 391 |
| Audits flush a backlog of dirty pages | The nodes write only 29 MB in that half second |

Untried: a limit on the handshakes that a process's audits start per second.
