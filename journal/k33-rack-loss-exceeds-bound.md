# K33: a rack loss takes a split above 1.05 times the minimum

Open. A model-run review found that the tests of the bound under faults [were resized after they had missed it](build-jobs.md#bytes-under-faults). The stated bound is for waves without faults, and stays at 1.05.

`TestByteBoundHoldsWhenARackLossInterruptsEveryVolume` shows the excess, as an expected failure. These are simulated splits of 100 MB with a repair delay of 2 s, relative to the minimum:

| Nodes cut off | Runs | Network, at the wire | Disk read | Disk write |
|---|---|---|---|---|
| 3 of 21, as in the test | 5 | 1.12 to 1.19 | 1.10 to 1.24 | 1.11 to 1.20 |
| 1 of 33 | 1 | 1.04 | 1.14 | 1.00 |

[Earlier traces](repair-start.md#bytes-after-a-rack-loss) attribute the excess to batches that die with their builder or that a repair interrupts. It was not traced again.
That is a constant per volume in progress, and here every volume is in progress. A wave whose volumes mostly wait for their turn keeps the network bound, as `TestNetworkBoundHoldsUnderRackLoss` requires.
Bytes that reached a lost builder must be sent again, so no ratio holds for arbitrarily small waves.

Smaller batches were tried, on the test's scenario, with the fault after 2, 3 and 4 s:

| Blocks per batch | Network, at the wire | Disk read | Disk write |
|---|---|---|---|
| 112 | 1.06 to 1.17 | 1.16 to 1.24 | 1.10 to 1.18 |
| 56 | 1.06 to 1.08 | 1.11 to 1.15 | 0.97 to 1.01 |
| 28 | 1.01 to 1.08 | 1.04 to 1.11 | 0.87 to 0.95 |

The excess follows the batch size, but no size met the bound in every run. With 54 blocks `TestCappedSplitSendsFewPackets` already failed, so the change was not kept for such caps.
