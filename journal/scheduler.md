# One scheduler per node

## Problem

Five mechanisms paced background work: the [disk throttle](disk-throttle.md), the gateways' latency reports, the root's congestion signal, the nodes' back-off on that
signal, and two fixed intervals between steps. The throttle chased 1.5 times the p99 without a wave, a target that was withdrawn. The root's signal ignored probes that timed out,
and let one slow rack slow all repair. A repair's retirement waited 36 s behind 240 workers of a wave, and its build waited for the volume's punch backlog.

Unless stated otherwise, each figure is one run. Real processes ran on a 32-core machine with a load average of 100 to 200, so only large differences count there.

## The disk: a window, not a rate

The plan was one AIMD rate with the client's disk wait among its inputs. But on a hard disk that wait is one seek and one slice, 6 to 26 ms, at any rate. A lower rate
only makes it rarer, so a 20 ms target would have held the rate at its minimum. The wait therefore controls the bytes in flight, and the rate follows only processors and links.
Only the part of a read that overlaps a slice counts, so a disk that clients overload by themselves still gives its idle time away.

`go test -v ./internal/storage/scheduler -run DutyCycle`: one FIFO disk of 150 MB/s with seeks of 2 to 22 ms, background reads of 4 MiB, 10 minutes of virtual time.
Cells give background MB/s, and the p99 in ms of the slowest of 12 reads.

| Policy | 24 client operations/s | 56 |
|---|---|---|
| No background work | 0, 52 | 0, 186 |
| Scheduler | 58.6, 72 | 19.0, 197 |
| Duty cycle 10% | 2.9, 62 | 1.7, 183 |
| 30% | 11.3, 69 | 5.1, 191 |
| 60% | 28.8, 84 | 9.6, 244 |
| 100% | 51.8, 87 | 12.5, 258 |

In the simulated cluster (`bench/simulate hard-disk-split`), in MB/s per disk:

| State | Split | Repair |
|---|---|---|
| The scheduler with the old pieces of 512 KiB | 7.9 | |
| And jobs with batches of 4 MiB, and one sync per batch instead of one per slice; not measured apart | 23.7 | |
| The simulator's page cache corrected; two runs | 38.1, 31.8 | 41.5 |
| And adjacent transfers served in order; the gain is within the noise | 34.9, 35.6 | 41.3, 40.6 |
| Almost no clients, before the last change | 50.0 | |

**The target of 50 MB/s is missed.** That split lasts 8 s, of which the slow start takes one, and 21 volumes load 18 disks unevenly: without clients the disks are 38% busy.
With clients they are 70 to 85% busy in the steady part. Each batch still pays a seek and each write a sync. Longer runs and fewer syncs were not tried.

## The rate

A node takes the larger of its timers' lateness and the median queueing delay of its transfers. The median keeps one slow rack from slowing its peers.
The increase grows with the square root of the share: a step that suits the cap is a multiple of what a crowded machine carries.

- The first version chose one of the two targets per interval. A delay of 101 ms then cut the share by 1%, and one of 99 ms by 30%. Applying both limits, halving in an overload
  and starting at 1/16 instead of 1/8 cut the first queue of 20 modelled nodes from 11.9 to 3.2 s.
- A target that rises as the share falls would even out the nodes, but gives up the 50 ms on a machine that carries a quarter of the cap. It was not built.
- Handshakes and probes, not bytes, kept the simulated machines saturated after the rate had fallen. Pacing handshakes with the bytes changed the get p50 and p99
  from 460 and 5,142 ms to 48 and 2,023 ms in `overstated-link`, and from 4,007 and 22,517 ms to 19 and 3,033 ms in `crowded`. That run marked 14 nodes down, none lost.
  On a later commit `crowded` had a p99 of 449 and 862 ms with it and 1,055 ms without, and no node down. A normal split took 18.6 to 21.1 s with it and 19.1 to 20.2 s without.
  The simulator has no scheduling delay, so these runs use only the link's.
- Keeping rare samples of the link's delay for 5 s gained nothing, and was dropped.

Real processes, at 40 requests/s. Cells give the split's MiB/s, the get p50 and p99 in ms, and the refusals.

| Set-up | First release | Scheduler |
|---|---|---|
| 20 nodes with `link_bandwidth` 400 Mbit/s share one `tc` bucket of 400 Mbit/s | 28; 1,068 and 1,889; 0 | 22; 20 and 1,021; 0 |
| 20 storage nodes on one core; gateways and metadata servers elsewhere | 164; 8 and 38; 0 | 149; 9 and 58; 0 |
| All 20 nodes on one core, with 3 gateways and the metadata servers | 17; 16 s and a miss; 1,247 | 11; misses; 1,988 |

**The last row collapses with both.** Its p99 is 54 to 236 ms without a wave. The kernel wakes an idle process promptly even on a saturated core, so the lightly loaded nodes
saw little lateness and kept most of their share, while the gateways starved. The ratio of waiting to running time in `/proc/self/task/*/schedstat` did see it, and
held the wave at 1.7 MiB/s. But the core stayed saturated and the gets still took 21 s, so the rate of the wave is not what sustains that collapse. With 10 storage nodes on a core that
signal halved the wave's speed for a p99 of 29 instead of 34 ms. It was dropped. [The causes of that collapse](crowded-core.md) were found later.

## The leaders' steps

The nodes cannot pace a merge: its cost is the calls and handshakes that have already arrived. The limit of 50 steps per core and second protects the metadata servers, and stays too.

| Change | Effect |
|---|---|
| No interval between the starts of repairs, and no congestion signal | `BenchmarkControlPlane` with 330 nodes, 11 servers and 20,000 volumes: from 77 to 160 repaired slots/s, about the step limit. It was not run at 3,960 nodes |
| Seals and retirements 5 audit durations apart instead of 150 ms; starts of builds unpaced | A simulated merge on 40 nodes: from 4.4 to 2.4 s, with a p99 of 17 ms in both |
| Punches and paced steps have workers of their own, and a repair commits before it punches | A repair waits for at most the one batch of punches that is running |
