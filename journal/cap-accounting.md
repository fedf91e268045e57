# What counts against a cap

## Problem

[K32](bugs/k32-cap-in-longer-windows.md): a period of slightly over a second held up to 123% of a cap of 1.25 MB/s, control traffic of half the cap took a node to 120%, and TCP
acknowledgements were not counted at all. All figures are from virtual time: the network of `internal/rpc`'s tests, or `bench/simulate`, whose `links` line gives the highest rate of any machine over 1 to 2 seconds.

## Longer periods

The window dropped a burst one second after it had crossed, and admitted the next at once. Now expired bytes drain at the rate of the cap. That is exactly the condition that a
period of T >= 1 seconds holds at most T times the cap. It costs up to one burst per second, so bursts of a low cap shrank from 232 to 116 KiB, two packets at an MTU of 60,000.
Counting acknowledgements let the headroom fall from 3.5% and 32 KiB to 1% and 12 KiB, which pays for the rest.

| Variant | Outcome |
|---|---|
| Cut a burst as soon as a third of it fits, as before | Under a continuous drain every burst is cut: 39 packets per MiB, where the test allows 33 |
| Never cut | Passes, but a window then holds only whole bursts |
| **Cut only instead of waiting for another burst to expire** | Passes |

An exact drain cannot make up for a stall: the bursts that were held back cross together, and a second later the node idles while they drain.

| Drain | Mean use of 2.5 MB/s while half of 16 peers stall for 0.7 s every 1.9 s: sent; received | Peak |
|---|---|---|
| None, as before | 87 to 89%; 88 to 90% | 123% in the test |
| Exact | 78 to 85%; 77 to 82%, where the test requires 80% | Under 100% |
| Exact, with bursts of 58 KiB | 85 to 88%; 81 to 83%, and too many packets | |
| At most a tenth of the window | 88 to 89%; 85 to 88% | 106% in a split without faults |
| At most a fifth, or 4 bursts | 85 to 87%; 82 to 86% | Up to 106% over 1.3 to 1.6 s at 1.25 MB/s |
| **Exact, but at most a fifth for 2 s after a stall** | 84 to 87%; 83 to 85% | Above 100% only after a stall, and never within one second |

That fifth later proved to stay in a busy window, and [an exponential decay](bugs/f730-throughput-after-a-stall.md) replaced it.
Wrong guess: that every expired credit is a stall. A sender's own window expires credits too, which took a test without faults to 105%. Its next offer now says so.
A host's [shared limiter](host-shares.md) always drains exactly, because its bursts are a small part of its window.

## Acknowledgements

After each burst, each end reads from `TCP_INFO` how many packets without a payload it has sent and received, and what it has retransmitted. That is one more system call per burst.
The control class has too many small messages for that, so it assumes a header per segment and an acknowledgement for every two.

## Control traffic

Bursts left it twice its last second, up to a quarter of the cap. They now leave it its last second plus up to 8% of the cap. Two limits remain, because it cannot wait:

- Above two thirds of the cap it counts as a quarter. It is then that of clients, and no pace would keep the cap.
- Bursts keep 256 KiB/s. Without that, Raft's heartbeats took most of a cap of 250 KB/s, and `convert pause` outlasted its 30 s.

Not built: separating the control traffic of a wave from that of clients. Both share Raft's batches.
