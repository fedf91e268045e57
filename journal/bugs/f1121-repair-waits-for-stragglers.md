# F1121: a repair kept reading from slow nodes that it did not need

- **Found by** a model-run simulation of hard disks with a cold cache, of which some are slow.
- **Symptom.** One disk at a tenth of its speed and one machine at a thirtieth stretched the repair of a node from 5 s to 70.
- **Cause.** A source counted as slow only if one disk call took a second ([F103](f103-slow-disk-holds-all-workers.md)). These had short calls and long queues. A builder also avoided either all slow sources or none.
- **Fix.** A builder also counts a source as slow whose input took a second, and four times the median of its plan. It omits as many slow sources as the code allows.

18 nodes, 4.6 GB of repair, 4 simulated runs each. The scenario is `hard-disk-stragglers` with those faults and without a wave.

| | Repair with slow nodes | Under a cap, without any (`crowded`) |
|---|---|---|
| Before | 68 to 73 s | 11 to 13 s, 707 to 865 MB |
| Later plans avoid a straggler | 36 to 42 s | 12 to 13 s, 701 to 864 MB |
| **Running batches also hedge a known straggler** | **20 to 23 s** | 11 to 14 s, 703 to 842 MB |

- **Rejected.** Hedging before a first slow input has arrived was a third faster in an earlier series, but under a cap the repair took 1 to 2 s longer, with 8% more bytes.
  That series had a mistake, which may explain those bytes: a builder counted itself as a straggler, and replaced its own input by one from the network.
- **What remains.** Each builder waits for a straggler once a minute, and a repair waits for a slow target whose calls take under a second. A split cannot avoid a slow source without more bytes.
  With a disk at a hundredth of its speed, which also counted as hung once, a split sent 1.13 times the minimum. That was not traced.
- **Test.** `TestRepairDecodesAroundASourceWithAQueue`.

**On real processes.** 33 nearly full nodes lost a rack in a wave, under reads and writes. Two nodes had 100 ms added to each disk call, and a third stalled twice a second. The files were in memory, so the cache was warm.
In a merge the repair ended 24 s after the loss. In a split it ended after 31 s, and after 112 s while a second cluster shared the 4 cores; that run was not traced. Without slow nodes it takes 19 s.
The split itself took 4 minutes in the second run, and was at 99% after 157 s in the first. Every read was right.
