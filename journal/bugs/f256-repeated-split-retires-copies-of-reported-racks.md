# F256: a repeated split retired the copies that only the reported racks needed

- **Found by** a model-run test of the fix of [F249](f249-restore-retires-parity-of-reported-racks.md).
- **Symptom.** A backup has 12+3 in 2 racks. The nodes are then confirmed in 4 racks, and split to 6+3. After a restore, the split was repeated before `node confirm`.
  Up to 7 of 12 objects were then unreadable without a reported rack, until the confirmation. The cluster was not healthy meanwhile.
- **Cause.** The repeated split uses the slots of the backup, and the hold of a merge ends with it. The copies of the relocation that followed the first split are then ordinary replaced shards.
  Those stay while a volume lacks the tolerance that the cluster allows, but only the recorded racks were compared. A backup at 6+3 lost them in the same way, without any conversion.
- **Fix.** `listDisplacedShards` also applies its rule to the map in which all disputed racks are confirmed.
  Running `checkDomains` after a split was rejected: it would block the wave, miss the case without a conversion, and hold the wide parity of every `separate` split that adds tolerance by chance.
- **Cost.** In a restored cluster, replaced shards that the reported racks need stay until those racks are confirmed or corrected. As with any displaced shard, a drain of its node drops it.
- **Test.** `TestRestoredCopiesStayWhileOnlyTheReportedRacksNeedThem` failed before.
