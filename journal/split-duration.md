# The duration of the cohort run's split

## Problem

The split sends 82 GB between 792 nodes at a cap of 1.25 MB/s, which is 83 s at the cap. The target is 140 s. It took 129 s on `ede91f3`, 141 s on `16617b2` and 177 s on `17a8fc7`.
In the last two, nodes used about 70% of the cap for 120 s. In the last, 12 volumes then took 50 s more, because the nodes of one machine held their share at 0.1 to 0.5.

The simulated figures are from `bench/simulate cohort` with the changes below, and each is one run. It also uses about 70% of the cap. The variants came from a temporary patch.

```json
{"MachineCount": 12, "RackCount": 12, "TabletCount": 2, "LargeBytes": 2800000000, "VolumeBytes": 100663296,
 "SmallCount": 300, "GetsPerSecond": 34, "PutsPerSecond": 1, "BaselineSeconds": 2}
```

## The tail: steal time

That machine's timers were up to 100 to 300 ms late. `bench/cohort.sh` sums the ticks of `/proc/stat` without steal time, so the ticks that are missing from a second are an estimate of it.
They predict the share in the steady part of that run:

| Ticks per second | Machines | Mean share |
|---|---|---|
| 96 or more | 172 | 1.00 |
| 88 to 95 | 19 | 1.00 |
| 84 to 87 | 4 | 0.95 |
| 68 to 71 | 1 | 0.92 |
| 60 to 63 | 2 | 0.46 and 0.70 |

The slowest machine had 64 ticks, of which 21 were busy. So its hypervisor took about 37% of its time, and its own work was not the cause.

The patch stalled one simulated machine's processor and its pacers' timers at random times, for 20 ms plus an exponential 35 ms. Cells give the split's seconds, and the get p99 in ms.
Without stalls they are 51 to 54, and 15.

| Scheduling delay of an interval | Stalled 10% of the time | 18% | 37% |
|---|---|---|---|
| The largest lateness, as before | 133, 16.4; 129, 16.4 | | |
| The second largest | 51, 16.0 | 53, 17.5 | 271, 17.5 |
| **The largest, minus the interval's steal time** | 51, 16.0; 52, 17.1 | 51, 16.9 | 53, 17.8 |
| The same, and the link's delay minus the steal time too | | 51, 17.4 | 52, 17.6 |

The second largest fails with frequent stalls, and on every machine it would ignore short queues that the wave does cause. The chosen design changes nothing on a machine without steal time.
The link's delay stays as it was: subtracting gains no more than the noise, and it still sees a machine that cannot carry its share in the time that it gets.

Not built: stopping the back-off when it does not lower the delay. A node that shares a core with 19 others cannot see the effect of its own back-off either.

The steal time is the mean over the processors, so the stall of one among many is mostly not subtracted. Neither are stalls that a hypervisor does not report.
Reading it takes 0.1 ms four times a second, on 32 processors and only during background work. Package procfs took 0.8 ms.
The simulator's steal time is exact. **No real run with a stalled machine has checked the change.**

## The bulk rate: nothing kept

The transport alone uses [79 to 81% of this cap](transport.md#the-request-as-the-credit) when nodes send to random peers, because a burst needs room in the windows of both ends.
Senders are also uneven: machines sent 2.8 to 4.65 MB/s in the real run, and those that sent more received less (correlation -0.68). The ramp-up takes 4 s there.

| Variant | Seconds | Packets per MiB | Disk reads / minimum |
|---|---|---|---|
| As it is: 3 batches of 112 blocks | 51.1, 51.1, 53.9 | 60 | 1.012 |
| No margin for control traffic | 51.0 | 60 | 1.012 |
| No headroom, which breaks the cap | 48.0 | 59 | 1.012 |
| 10 bursts per window, not 5 | 49.0 | 69 | 1.012 |
| 4 batches | 49.1, 51.0, 51.1 | 62 | 1.012 |
| 6 batches | 50.0 | 66 | 1.012 |
| 4 batches of 84 blocks | 48.1, 49.0, 49.1 | 66 | 1.016 |
| 6 batches of 56 blocks | 47.2 | 74 | 1.021 |
| A batch has the load of 2, 4 or 16 served transfers, not 8 | 53.2, 52.1, 51.1 | 57, 59, 60 | 1.012 |
| 4 batches with a load of 4; 6 with a load of 2 | 51.0; 49.1 | 62 | 1.012 |

Only smaller batches gain more than the noise within the cap, 6 to 9%, and they pay with other limits. With 4 batches of 84 blocks, `split` sent 73 packets per MiB, where its test allows 70,
and `rack-loss-many-volumes` read 1.047 times the minimum instead of 1.036 to 1.038. With 4 full batches that scenario sent 1.019 and 1.030 times the minimum instead of 1.010 and 1.015.

Without its tail, the last real split would have taken 130 to 140 s, so the target has little margin.

## Steal time in the link's delay

The [third site run](time-breakdown.md) had the stalled machines that the change above lacked. Their scheduling delay was 0, as intended, but the link's delay slowed them instead.

| Steal time in 5 s of a split | Samples | Mean share | Sent, MB/s |
|---|---|---|---|
| Under 10% | 1,206 | 1.00 | 12.4 |
| 40 to 50% | 148 | 0.95 | 12.0 |
| 50 to 60% | 70 | 0.91 | 11.7 |
| 60 to 70% | 17 | 0.76 | 10.3 |

Three such machines lost 56 to 66% with and without the wave, so backing off gained them nothing. One held a share of 0.5 and was the last of a rack's repair by 40 s. Without a cap, one with 54% sent 49 MB/s.

The model of `TestStealTimeDiscountsTheQueueingDelay` has a cap of 125 MB/s. Cells give MB/s, and the mean delay in ms.

| The link's delay | 65% stolen, stalls of 40 ms | The same on a link of 30 MB/s | 15% stolen, that link, no stalls |
|---|---|---|---|
| Unchanged | 8, 40 | 8, 40 | 29, 12 |
| Minus the steal time | 125, 40 | 29, 105 | 29, 33 |
| **Times the share of time in which the machine has run** | 125, 40 | 29, 53 | 29, 14 |

Subtracting suits a maximum. From a median it takes too much, and lets the wave build a queue on every virtual machine.
