# F730: a cap lost a fifth of its throughput after a stall

`TestCapHoldsWhenQueuedBytesLeaveAtOnce` failed in 59 of 150 runs, and in none of 16 on the third release. `TestCapHoldsForShortPayloads` failed once, and came within 0.2 points of its limit in 60 other runs.
Both run in virtual time, but the order of goroutines differs between runs. No limit or workload was changed.

**Cause.** After a stall, up to a fifth of the window stayed as [draining bytes](../cap-accounting.md). They drain at the rate of the cap, and later bursts
expire at that rate, so that fifth never left a busy window. The slowest second was therefore near 80%, which is the test's limit.

Each figure is the worst of 12 to 500 runs on a busy machine, as a percentage of the cap, while half of 16 peers stall for 0.7 s every 1.9 s.

| For 2 s after a stall | Slowest second at 38 MB/s (limit 80) | At 12 MB/s (60) | Mean at 2.5 MB/s (80) |
|---|---|---|---|
| At most a fifth drains, as before | 78 | 57 | 79 |
| At most a tenth | 79 | 71 | |
| Nothing drains | 86 | 54 | |
| Drain 1.5 times as fast | 85 | 66 | 77 |
| Twice as fast | 84 | 63 | 77 |
| 2.5 times | | 71 | 79.8 |
| 3 times | | 48 | 81 |
| Also decay exponentially, in 70 ms | 86 | 71 | 82 |
| **Also decay exponentially, in 100 ms** | 85 | 68 | 82 |

No constant rate serves all caps. A low cap's backlog is most of its window and needs a fast drain. A fast drain of a small backlog releases all waiting
bursts together, just before the next stall. A decay is proportional to the backlog. With 70 ms, the slowest second at 2.5 MB/s fell from 37 to 27%.

**A second fault.** A sender took a credit for a stall if it had expired during the sender's own wait for a turn, unless the socket showed it as readable.
The faster drain then exceeded the cap by 1.5% in periods of just over a second, without any stall. The sender now compares the time of its turn with the expiry.
