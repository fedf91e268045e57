# F268: a drain or a conversion during a rack outage ended the rack tolerance of old objects

**Found by** a model-run test of racks. One of five racks was off for longer than the repair delay, a node of another was drained meanwhile, and the first returned. The loss of a further rack before the relocation made 6 to 14 of 24 objects unreadable. A conversion from 6+3 to 4+3 in three racks did the same.

**Cause.** The rest of [F86](f86-repair-in-rack-outage.md). The drain and the conversion compare slots, which the repair had already made intolerant. Their retirement kept only the shards that the repair had displaced, and dropped those on draining nodes and the old parity, without which the displaced ones do not suffice.

**Fix.** `listDisplacedShards` returns every intact retiring shard on a node that has not been removed, if the volume awaits a relocation and survives the loss of any rack with those shards, but not with the displaced ones alone. The same holds for hosts in a cluster that can only be host tolerant. If that includes old parity, the conversion's retirement waits.

**Cost.** Such a drain or conversion does not finish, and says which node is down, until the volume has been relocated: the rack returns, or nodes are added. Removing the lost nodes with `--dead` ends the wait too. The old parity takes space meanwhile. Repairs do not wait.

**Test.** `TestDrainAndConversionDuringRackOutageKeepRackTolerance` in `statemachine`.

**A disk that fails during the outage.** Its shard cannot be kept, and the repair could rebuild it in a rack that already had 3 shards without a copy elsewhere. Between the return of the lost rack and the relocation, the loss of that rack made 5 of 24 objects unreadable. `preferOriginalDomains` now counts a slot with a displaced shard in that shard's rack or host, if the usual target would not survive and another does. The repair takes the usual target otherwise, and never waits. The preferred target may be in another cohort, as for any other tolerance. `TestDiskReplacementDuringRackOutageKeepsRackTolerance` shows it.

**Open.** If the repair begins before the disk is replaced, the only free node may be in such a rack, and no choice of target helps. A fix would have to move shards between the remaining racks during the outage, which was not tried. `TestLateDiskReplacementDuringRackOutageKeepsRackTolerance` is expected to fail.
