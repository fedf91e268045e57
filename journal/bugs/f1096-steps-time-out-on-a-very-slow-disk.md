# F1096: steps timed out behind the transfers of a very slow disk

- **Found by** a model-run test of [a rack's loss at the limits](../paired-read-latency.md#a-racks-loss-at-the-limits), with 30 nodes on 150 disk operations a second.
- **How it showed.** `storage.Inspect`, `Punch` and `Reserve` exceeded their timeouts, and up to 464 volumes counted as blocked. A split advanced from 95 to 98% in 100 s, and `node drain --wait` failed with "the drain is blocked".
  Nothing was lost or refused, and all work ended once the disks were fast again.
- **Cause,** from one goroutine sample of that machine. The operations waited in the disks' schedulers beside about 280 transfers, in the order of their arrival. That took longer than a step's minute, and each retry joined the end of the queue again.
- **Fix.** An operation, or the sample of a retirement, that is 5 s overdue moves to the front after the next slice of a transfer. Transfers keep half of the slices, and a shorter queue keeps its order.
- **Rejected.** A timeout that grows with each failure would let one hung file hold its volume's only worker for that long.
- **Test.** `TestShortRequestsAndTransfersShareAVerySlowDisk` simulates 5 operations a second, 280 transfers and 40 callers. Without the fix, 360 calls time out in 10 minutes; with it, none.
- **Not shown.** The run on several machines was not repeated. `Reserve` does not use that queue; a creation that has timed out still finishes, so its retry has less to do.
  By calculation, steps still time out beyond about 130 waiting operations on such a disk.

An independent model-run test used FUSE disks with 5 operations a second. Three of them gave 4 timeouts of steps, against 73 on 275d141b, and twenty gave none.
