# The cohort run with the new wave engine

[Scaling](scale-figures.md#the-cohort-run) has the set-up. Each figure is from one run. The machines are virtual, and differ between runs except where stated.

## Rehearsals on 40 storage machines

One gateway had clients, and 23 GiB were split.

| Commit | Read p99: no wave, split, merge | Split | CPU and packets/s of a machine: no wave; split |
|---|---|---|---|
| `cc0191a`, the first release | 28, 37, 48 ms | 165 s | 9%, 250; 35%, 1,540 (one machine) |
| `0556c85`: jobs, bursts, scheduler, health table | 24, 29, 48 ms | 192 s | 8%, 170; 22%, 600 (eight machines) |
| `33bc142` on the same data, with 5% of the nodes cut off | 43 ms | 269 s | |

The longer split was bound by one source with twice the mean bytes; see [build jobs](build-jobs.md).

## 198 storage machines

The two later columns ran on the same machines, two of which did not start in the earlier one. The first release's figures come from an earlier run on other machines, with 7 voters.

| Read p99 by gateway; duration | `cc0191a` | `9869f4d` | `ede91f3` |
|---|---|---|---|
| No wave | 28 to 49 ms | 30, 33, 36, 44 ms | 29, 33, 35, 49 ms |
| Split | 53 to 66 ms; 123 s | 39, 43, 44, 47 ms; 135 s | 33, 42, 52, 53 ms; 129 s |
| Merge | 41 to 55 ms; 19 s | 36, 39, 44, 49 ms; 19 s | 30, 37, 53, 54 ms; 12 s |
| Split with a rack loss | 104 to 143 ms; 226 s | 44, 48, 51, 53 ms; 369 s | 41, 46, 55, 63 ms; 205 s |
| Its slowest request | 3.1 s | 1.7 s | 1.0 s |
| Its network bytes / minimum | 1.08 | 1.011 | 1.012 |
| CPU of a storage machine above the clients', in the split | 41% | 12% (mean of 10) | 13% (mean of 20) |

The 369 s dilute that column's p99: half of them were a tail with little load. The hosts' noise is as large as the wave's effect: one gateway had 49 ms without any wave.
All mechanisms changed together, so these runs do not show what each gains; [the simulated cluster](simulated-cluster.md) does.

## Two changes between the runs

**The repair's tail.** One node received at its repair cap for 200 s and sent little, while the others idled. A repair of a parity node builds two shards, which costs 12 transfers on the target and 13 on a source,
so the target was the only builder, and three such volumes met on it. A repair now accepts a tenth more bytes for more builders. The phase fell from 369 to 205 s, and repair traffic went from 58.1 to 58.3 GB.

**The repair's first seconds.** When the rack counts as lost, 240 repairs begin within 2 s, and read p99 reached 270 to 400 ms. One sampled machine had 97% CPU and 3,700 packets in that second. The guess was
handshakes: up to 37,000 new connections, at 18 per node and second. At 6 per second the peak was still 240 to 300 ms, with a mean of 58% CPU and 2,100 packets/s, and 18 machines above 80%. So that guess explains a part at most.
In the same seconds the leaders suspend 200 conversions, ask every node of each volume for its jobs, and all 15 tablets change their members, which starts sweeps. None of that is paced, and no profile covers it.

## What remained then

| Cause of the misses | Next step |
|---|---|
| The p99 without a wave is 29 to 49 ms, because a small read waits for 12 nodes | Store a small object in one or two chunks |
| The start of a repair, 2 to 3 s, and the first second of a split, up to 180 ms | [Traced and changed](repair-start.md) in the simulated cluster after these runs |
| The election after a leader is cut off, 0.5 to 0.9 s for an eighth of the keys | [Quorum reads](quorum-reads.md), built after these runs |

## Three layouts

The last three columns ran one after another on the same machines, each on new data. The first two are packed too, on other machines. Ranges are over the four gateways.

| Read p99, ms; duration | `16617b2`: no cache, old hedges | `17a8fc7` | Twelfths, as released (`eae4d24`) | Minimum chunk of 128 KiB (`eae4d24`) | **Packed, the default** (`acda9ae`) |
|---|---|---|---|---|---|
| No wave | 45 to 52 | 39 to 44 | 36 to 41 | 34 to 43 | 30 to 37 |
| Split | 43 to 53; 141 s | 41 to 47; 177 s | 42 to 51; 200 s | 42 to 48; 114 s | 32 to 34; 134 s |
| Merge | 49 to 57 | 34 to 40 | 33 to 49 | 48 to 63 | 31 to 40 |
| Split with a rack loss | 57 to 66, and 253; 206 s | 38 to 45; 227 s | 47 to 60, and 229; 219 s | 38 to 43; 196 s | 36 to 42; 209 s |
| Put p99 in that phase | 73 to 213 | 91 to 122 | 140 to 310 | 96 to 108 | 75 to 89 |
| Its conversion traffic, GB | 82.7 | 82.9 | 84.7 | 68.3 | 82.8 |
| Stored per byte; volumes | 1.25; 450 | | 1.26; 510 | 1.40; 767 | 1.25; 439 |
| Packing 26.5 GiB | 190 s | 181 s | | | 167 s |

Only packed objects are cached, so the last column compares a layout and a cache with layouts alone. Only it has the [pacer that ignores steal time](split-duration.md), whose lack probably explains the 200 s.
The 229 ms of one gateway were not traced. The first column's "no wave" is from after the rack loss: straight after packing, hedges filled the gateways' links for 4 s, and p99 was up to 1 s.

**The guess about fan-out was wrong.** Packing alone made reads slower here. Bare TCP requests from each gateway to random storage machines, 110 per second and 400 per row, on an idle cluster:

| Reply | p50, ms | p99, ms |
|---|---|---|
| 100 bytes | 2 to 3 | 6 to 10 |
| 150 KB from one machine | 5 to 7 | 13 to 22 |
| 650 KB from one machine | 12 to 16 | 37 to 58 |
| 650 KB from 5 machines | 6 to 8 | 16 to 28 |
| 650 KB from 12 machines | 5 to 7 | 16 to 22 |

BBR and CUBIC did not differ. One stream through these tunnels is the floor, and a GET adds two small round trips for its lookup. A p99 of 25 ms with objects on one or two nodes is therefore out of reach on this network.

What brought the packed layout under 50 ms came between the first two columns, and the runs do not separate it: [hedges that need evidence](small-objects.md#what-went-wrong), [quorum reads](quorum-reads.md),
and a cache of 128 MiB for objects that are read repeatedly. The cache removes the reads that packing concentrates on one node, and the twelvefold reads of a popular object whose node is down. It does nothing for a restore:
with uniform keys, p99 was 39 to 45 ms without a wave, against 30 to 37 ms. Fetching the data while the quorum confirms the lookup would save one round trip of 3 ms, and was not built.
