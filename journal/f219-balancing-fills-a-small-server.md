# F219: balancing filled a small metadata server

- **Found by** a model-run test of the fix of [F194](f194-small-server-joins-twelve-voters.md).
- **Symptom.** Balancing filled a new server with a disk of 100 MiB, moved its replicas away because it was full, and then moved replicas onto it again.
- **Cause.** A server's capacity excluded only the free space below which it is low on space, a quarter of a small disk.
  Write-ahead logs and flushes take up to 128 MiB on a disk of any size.
- **Fix.** The capacity always excludes those 128 MiB. It is at least 1 byte, because 0 means unknown and permits a move. A tablet counts as at least 1 byte too.
- **Cost.** Disks below 512 MiB get fewer replicas from balancing and from the growth to 12 voters. Balancing gives none to an empty one with less than 128 MiB free.
  Replicas of a lost, draining or full server still go there.
- **Tests.** `TestCapacityOfASmallDiskExcludesTheWriteAheadLogs` and `TestBalancingSkipsAServerWithoutCapacityBeforeAnySizeIsReported`.
