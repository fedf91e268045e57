# F219: balancing filled a small metadata server

- **Found by** a model-run test of the fix of [F194](f194-small-server-joins-twelve-voters.md).
- **Symptom.** Balancing filled a new server with a disk of 100 MiB, moved its replicas away because it was full, and then moved replicas onto it again.
- **Cause.** A server's capacity excluded only the free space below which it is low on space, a quarter of a small disk.
  Write-ahead logs and flushes take up to 128 MiB on a disk of any size.
- **Fix.** The capacity always excludes those 128 MiB. It is at least 1 byte, because 0 means unknown and permits a move. A tablet counts as at least 1 byte too.
- **Cost.** Disks below 512 MiB get fewer replicas from balancing and from the growth to 12 voters. Balancing gives none to an empty one with less than 128 MiB free.
  Replicas of a lost, draining or full server still go there.
- **Tests.** `TestCapacityOfASmallDiskExcludesTheWriteAheadLogs` and `TestBalancingSkipsAServerWithoutCapacityBeforeAnySizeIsReported`.
- **Tried and discarded: the same lower bound in the growth to 12 voters.** Until a server has reported the size of its replicas, the estimate is 0, and growth accepts an empty server of any size.
  A twelfth server with 40 MiB that joined a new cluster filled up and left, once. The tablets kept 11 voters, `status` warned, and all 59,000 PUTs succeeded.
  With the bound they would keep 8 voters, which tolerate fewer old disks. Nor does it protect a small seed: one with 100 MiB still got 33 of 49 tablets, as one of their first 8 voters.
