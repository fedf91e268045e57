# K42: bounds that were loosened

Model-run reviews [listed them](../fault-tests.md#tests-that-changed-with-the-waves-engine). The former checks ran against today's code, and the product did not change.
The disk checks use today's disk models, whose p99 is that of the slowest of 12 reads, because the former models were removed with their throttle.

| Former check | Today | Test |
|---|---|---|
| A disk that clients use 93% of the time gives each class 0.5 MB/s | 0.67 to 0.70 MB/s. Restored | `TestOverloadedDiskGivesEachClassHalfAMegabytePerSecond` |
| 296 stalled downloads at the default budget | Restored, except under the race detector | `TestStalledDownloadsDoNotExhaustTheDefaultBudget` |
| A first get makes no needless call, all counts in one try | Restored. A staged row needs 1 call, where the test allowed 18. Under the race detector it allows 6 more, for hedges | `TestReadPath` |
| A padded call to a healthy host succeeds at once, and a truncated one times out | Restored | `TestHostThatCannotSendLargeRepliesIsNoSuccessor` |
| A hard disk's p99 stays under 50 ms | Open, as [K37](k37-read-latency-in-a-wave.md) | |
| A solid-state disk's p99 stays under 2 ms | Open: 4.8 ms, beside conversion that no network cap limits | `TestWaveKeepsReadLatencyOnSolidStateDisk` |
| Beside stalled peers, every second has 60% of a cap of 2.5 MB/s | Open: 34 to 58% in 50 runs | `TestStalledPeersLeaveMostOfALowCap` |
| Advice reverses at most 5 splits in 120 cohort-years | Open: 6. A stricter rule [reacts later](../advice.md#hysteresis) | `TestSteadyCohortsHaveAtMostFiveReversals` |

The open ones are expected failures. Not run again: the limiter's former lower bounds at 7.9 and 1.2 MB/s, and a hard disk's bound of 1.5 times its baseline.
