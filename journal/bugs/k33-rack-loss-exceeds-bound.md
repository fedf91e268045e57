# K33: a rack loss takes a split above 1.05 times the minimum

Fixed for a loss of 3% of the nodes; see the end. A model-run review found that the tests of the bound under faults [were resized after they had missed it](../build-jobs.md#bytes-under-faults). The stated bound is for waves without faults, and stays at 1.05.

`TestByteBoundHoldsWhenARackLossInterruptsEveryVolume` shows the excess, as an expected failure. These are simulated splits of 100 MB with a repair delay of 2 s, relative to the minimum:

| Nodes cut off | Runs | Network, at the wire | Disk read | Disk write |
|---|---|---|---|---|
| 3 of 21, as in the test | 5 | 1.12 to 1.19 | 1.10 to 1.24 | 1.11 to 1.20 |
| 1 of 33 | 1 | 1.04 | 1.14 | 1.00 |

[Earlier traces](../repair-start.md#bytes-after-a-rack-loss) attribute the excess to batches that die with their builder or that a repair interrupts. It was not traced again.
That is a constant per volume in progress, and here every volume is in progress. A wave whose volumes mostly wait for their turn keeps the network bound, as `TestNetworkBoundHoldsUnderRackLoss` requires.
Bytes that reached a lost builder must be sent again, so no ratio holds for arbitrarily small waves.

Smaller batches were tried, on the test's scenario, with the fault after 2, 3 and 4 s:

| Blocks per batch | Network, at the wire | Disk read | Disk write |
|---|---|---|---|
| 112 | 1.06 to 1.17 | 1.16 to 1.24 | 1.10 to 1.18 |
| 56 | 1.06 to 1.08 | 1.11 to 1.15 | 0.97 to 1.01 |
| 28 | 1.01 to 1.08 | 1.04 to 1.11 | 0.87 to 0.95 |

The excess follows the batch size, but no size met the bound in every run. With 54 blocks `TestCappedSplitSendsFewPackets` already failed, so the change was not kept for such caps.

## The fix

A batch that waited for a lost target had written its two other targets, and wrote them again after the repair. All nine builders of a volume stall like that. A builder now remembers those writes beside the batch's inputs.

`rack-loss` with a repair delay of 2 s, in which every volume is being built when 1 of 33 nodes is cut off. Each row has 6 runs or more, with different nodes and times:

| | Network, at the wire | Disk read | Disk write |
|---|---|---|---|
| Before | 1.032 to 1.055 | 1.021 to 1.057 | 1.013 to 1.030 |
| After | 1.015 to 1.043 | 1.022 to 1.053 | 0.969 to 0.982 |

Writes are below 1 because the repair builds the lost target. The reads include the samples, for which the stated bound allows a further 0.02 here.
What remains is the batches of the lost builder, which are its share of the bytes in flight, and the transfers that the repair interrupts.
A node that holds 14% of the work, or one of three volumes, still costs more than 5%. No design avoids that, so the guarantees state that limit.
In 32 runs, the scenario with 3 of 21 nodes had 0.96 to 1.14 on the network, 1.03 to 1.36 in reads and 0.86 to 0.92 in writes. A new test loses 1 rack in 33.

## Why no fix is possible

This argument awaits an independent check. Take a split of one volume, whose minimum is to write P bytes of new parity, each once, to its 3 parity nodes.

1. An implementation that writes over 1.05 P without a fault already breaks the bound. So take one that has written at most that when it is about to finish.
2. The old parity is gone or insufficient for the target profile, and at most 0.05 P of the new one has a second copy. Now those 3 nodes lose their disks, which is within the tolerance.
3. The target profile needs its P bytes on other nodes, so the total is at least 1.95 P. The excess grows with the volume, so the allowance of 256 KiB does not cover it.

Calling the second write a repair changes the report and not the traffic. In general the excess is at least the lost nodes' share of the finished work, so a ratio of 1.05 can hold only for a loss of under 5% of it. Guarantee 16 says 3%.
The argument does not show that the stated 1.3 and 1.55 are the least possible. The table of batch sizes above shows that they are not, at the cost of more packets.

An independent model-run review found that the argument holds.
