# F194: an empty server that was too small joined 12 voters

- **Found by** a model's reading of the fix of [F181](f181-growth-fills-metadata-disks.md), before its release.
- **Symptom.** A twelfth server with a disk of 72 MiB filled up, and tablets kept changing between 8 and 12 members. PUTs succeeded.
- **Cause.** A server compared its free space with the size of its own replicas, which is 0 for an empty one.
- **Fix.** The map also has each server's size of replicas and its capacity. A further voter needs a capacity of twice its share of all tablets, which is larger in a small rack.
- **Balancing** had the same mistake: it equalized replica counts until such a server was low on space. Its target now needs a capacity of twice the mean size of a tablet for each replica.
  Replicas of a lost, draining or full server still go to a small one, because they restore redundancy.
- **Cost.** Two optional fields in a node's record, and a version of the map when one changes by an eighth. The share is an estimate.
- **Tests.** `TestBalancingLeavesHalfOfASmallServerFree`, `TestTabletDoesNotGrowOntoAnEmptyServerThatIsTooSmall`.
