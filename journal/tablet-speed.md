# Cost of reads and commits, and failover without timeouts

## Problem

A lone commit took 24 messages and a read round 12, and a fifth of the CPU time of `BenchmarkCalls` went to Pebble reads during apply. A killed leader cost about 840 ms.

## Reads and commits

Four changes were measured together; the machine was too busy to measure each by itself.

1. Appends that carry only a commit index are dropped, but for one in a tick. In the simulator a lone commit now takes 14 messages, heartbeats included.
2. Appends to members outside the fastest quorum wait up to 8 ms.
3. Reads ask only the fastest quorum. The first version delayed the other heartbeats instead, which saves nothing at low rates.
4. Apply goes through a write-back cache, so shared keys are read once in a tick and written once in a batch.

`BenchmarkCalls -benchtime 15000x`, `GOMAXPROCS=8`, a quiet AMD EPYC virtual machine, closed loop, 3 alternating runs of f1eefa1 and a36f6f4:

| Load | Calls/s before | After | CPU µs per call before | After |
|---|---|---|---|---|
| Commits, 16 clients | 4070, 4614, 4380 | 5641, 5506, 5417 | 1140, 1060, 1216 | 720, 764, 805 |
| Commits, 256 clients | 8969, 10620, 9231 | 12186, 11320, 10314 | 625, 540, 627 | 441, 473, 533 |
| Reads, 16 clients | 27072, 26646, 27214 | 20596, 19235, 19315 | 229, 228, 232 | 210, 224, 229 |
| Reads, 256 clients | 50963, 55410, 47778 | 54935, 61247, 51052 | 137, 125, 148 | 121, 113, 137 |

The guess was that reads would gain most. With 16 clients they lost: p50 rose from 540 to 760 µs. Two untested explanations are that a round now waits for the slowest of 3
followers, not the third of 6, and the timer in the driver's select. On 4 contended cores the same load used 211 to 266 µs per read against 291 to 358 µs before.

In a profile of 18 processes under 4 KiB puts, the drivers took 15% of the CPU time (apply's reads 6%), the write-ahead log 8% and the message streams 11%.
Not tried: an encoding without CBOR around each message, one batch of proposals in flight, fewer keys per object.

## Failover

A broken stream or a pre-vote makes a host dial the leader. A refusal starts campaigns 10 ms apart, in the order of the members, since simultaneous ones would split the vote.
At first only broken streams did so, and some in-process crashes, whose streams end cleanly, still waited for the timeout.

Slowest of open-loop 4 KiB gets, 400 a second, on 18 processes and a machine with a load average above 100:

| Fault of a leader | Slowest get, ms |
|---|---|
| SIGKILL | 66, 54, 43 |
| SIGTERM | 29, 32 |
| Stopped for 90 ms of every 130 ms, for 7 s | 223. It handed over |

In the simulator, with the leader and one more member crashed, the next write takes 45 ms at the median and at most 80 ms over 300 seeds.
With delayed appends, the case of 3 members that cannot receive reached 1,365 ms. A leader without a quorum now steps down after 700 ms, not 800, which brought it to about 1 s.
