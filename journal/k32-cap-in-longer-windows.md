# K32: rates above the cap

Open. A model-run review of changed tests found that `socketrate` got [another measure](transport.md#measuring-the-cap) after the former one had reached 105 to 108% of the cap.
Two tests show both causes at the wire of a simulated network, as expected failures. Each has a cap of 1.25 MB/s and ran 50 times. No kernel counters were read again.

| Test | Relative to the cap | Cause |
|---|---|---|
| `TestCapHoldsInWindowsJustOverOneSecond` | 1.12 to 1.23 | The limiter bounds every second exactly. A window that is a few milliseconds longer holds one more burst of up to 232 KiB |
| `TestCapIncludesControlTrafficOfHalfTheCap` | 1.20 | Bursts leave at most a quarter of the cap to Raft, probes and metadata calls |

No fix was built. Smaller bursts would shrink the first excess, but cost the packets that [overloaded small machines](crowded-core.md); a rate that is lower by one burst costs a fifth of this cap.
Without the quarter, the metadata calls of clients could stop a repair.
