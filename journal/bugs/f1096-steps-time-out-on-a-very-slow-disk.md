# F1096: steps time out behind the transfers of a very slow disk

Open, and without an expected failure.

- **Found by** a model-run test of [a rack's loss at the limits](../paired-read-latency.md#a-racks-loss-at-the-limits), with 30 nodes on 150 disk operations a second.
- **How it showed.** `storage.Inspect`, `Punch` and `Reserve` exceeded their timeouts, and up to 464 volumes counted as blocked. A split advanced from 95 to 98% in 100 s, and `node drain --wait` failed with "the drain is blocked".
  Nothing was lost or refused, and all work ended once the disks were fast again.
- **Cause,** from one goroutine sample of that machine. The operations waited in the disks' schedulers beside about 280 transfers. Their timeouts are fixed, while a transfer has none. `gc` added transfers throughout.
- **Untried.** A timeout that only counts while the node's disk makes no progress; no new destinations on nodes whose disks are reported as slow.
