# The cohort run with the new wave engine

[Scaling](../docs/scaling.md#the-cohort-run) has the set-up. Each figure is from one run. The machines are virtual, and differ between runs except where stated.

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

## What remains

| Cause of the misses | Next step |
|---|---|
| The p99 without a wave is 29 to 49 ms, because a small read waits for 12 nodes | Store a small object in one or two chunks |
| The start of a repair, 2 to 3 s, and the first second of a split, up to 180 ms | [Traced and changed](repair-start.md) in the simulated cluster after these runs |
| The election after a leader is cut off, 0.5 to 0.9 s for an eighth of the keys | [Quorum reads](quorum-reads.md), built after these runs |
