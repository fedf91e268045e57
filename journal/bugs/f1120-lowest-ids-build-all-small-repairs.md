# F1120: the nodes with the lowest IDs built all repairs of small volumes

- **Found by** a model-run test of a rack's loss during a split, on 33 nearly full nodes.
- **Symptom.** 90 volumes, 540 MiB, were repaired 56 to 77 s after the loss. The caps allow about 5 s after the repair delay of 5.
- **Cause.** A volume of a few batches has jobs only for its first builders, and a repair kept them in the order of their IDs. The first nodes received nearly everything through their own caps.
  That order had been kept on purpose, to avoid a burst of handshakes when all nodes begin at once.
- **Fix.** A repair shuffles its builders like any build, and the burst is bounded where it arises: under a low cap a node dials 4 connections a second for repair, not 6.
  A builder also pings pending sources only after half a second without an input. It had pinged those that were waiting for their dials, and with the lower rate the test once counted 158 such connections.

| | Before | Shuffled | And the fewer dials and pings |
|---|---|---|---|
| Real processes, from the loss to the last repair | 56 to 77 s, 4 runs | 20 s | 19 s |
| The scenario of `TestSplitAndRepairStartWithoutABurst`: repair | 17 to 25 s | 11 to 12 s | 11 to 14 s |
| Its handshakes per machine and second, of under 42 | 27 to 30 | 40 to 42 | 31 to 36 |
| Its connections for probes, of under 150 | 116 to 122 | 119 to 134 | 53 to 63 |

- **Cost.** Under a repair cap of 5 MB/s, a builder needs 3 s instead of 2 for its first 12 connections.
- **Test.** `TestRepairsBeginWithDifferentBuilders`.
