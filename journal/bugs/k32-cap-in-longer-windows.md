# K32: rates above the cap

[Fixed later](../cap-accounting.md). A model-run review of changed tests found that `socketrate` got [another measure](../transport.md#measuring-the-cap) after the former one had reached 105 to 108% of the cap.
Two tests show both causes at the wire of a simulated network, as expected failures. Each has a cap of 1.25 MB/s and ran 50 times. No kernel counters were read again.

| Test | Relative to the cap | Cause |
|---|---|---|
| `TestCapHoldsInWindowsJustOverOneSecond` | 1.12 to 1.23 | The limiter bounds every second exactly. A window that is a few milliseconds longer holds one more burst of up to 232 KiB |
| `TestCapIncludesControlTrafficOfHalfTheCap` | 1.20 | Bursts leave at most a quarter of the cap to Raft, probes and metadata calls |

Three fixes were built and run against the tests of `internal/rpc`. None was kept.

| Attempt | Excess | What broke |
|---|---|---|
| 32 bursts per window instead of 5 | The first is gone | 100 packets per MiB, where `TestLowCapNeedsFewPackets` allows 33. Such packets have [overloaded small machines](../crowded-core.md) |
| A pace of 90% of the window, and a bucket that saves only 20 ms | The first is still 1.01 | 8 tests, 7 of them because a wave uses too little of its cap |
| Control traffic may take the whole cap | The second is gone | The metadata calls of clients stop a wave or a repair: 0.3 MB in 10 s instead of over 7.5 MB |

The second has no complete fix: control traffic cannot wait, and alone can exceed a low cap. The conversion's own bytes stay within the cap in every second in both cases.

## Why the remaining limits cannot be removed

This argument awaits an independent check. It uses that a byte which has been sent cannot be recalled, and that a node cannot tell a stalled peer from a dead one.

1. **Control traffic above the cap.** Heartbeats, probes and the clients' metadata calls do not depend on the wave, and the cap can be set below them. Then even a stopped wave exceeds it. Delaying them instead causes elections and refusals without any fault, against guarantee 13.
2. **Its growth.** Let a wave send w > 0 bytes in the first half of a second. Clients can cause control traffic of over cap - w in the second half. Every headroom short of the whole cap is therefore exceeded by some growth, unless control traffic waits.
3. **A stalled burst.** A receiver grants b bytes, and a partition holds them in the sender's socket. If it never grants that share again, a few lost peers stop the wave for good, against guarantee 15. If it does so after any time, the partition can end just then, and both bursts arrive in one second. Closing the connection does not help, because the sender transmits before it learns of that.

The argument shows that some limit of each kind is needed. It does not show that the thresholds (two thirds, 8%, 256 KiB/s) are the best: while steady control traffic is under the cap, a slower wave could keep it. That was [tried](../cap-accounting.md#control-traffic), and let clients stop a repair and `convert pause` time out.

An independent model-run review found that the first two points hold. The third overlooks a fix, which is not built: the sender could abort its socket when its grant expires.
It needs a timer for each burst that inspects the socket, and each abort fails the transfer on that connection, whose bytes are sent again. `TestCapHoldsAtAReceiverAfterALongStall` is an expected failure.
