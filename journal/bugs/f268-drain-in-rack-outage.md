# F268: a drain or a conversion during a rack outage ended the rack tolerance of old objects

**Found by** a model-run test of racks. One of five racks was off for longer than the repair delay, a node of another was drained meanwhile, and the first returned. The loss of a further rack before the relocation made 6 to 14 of 24 objects unreadable. A conversion from 6+3 to 4+3 in three racks did the same.

**Cause.** The rest of [F86](f86-repair-in-rack-outage.md). The drain and the conversion compare slots, which the repair had already made intolerant. Their retirement kept only the shards that the repair had displaced, and dropped those on draining nodes and the old parity, without which the displaced ones do not suffice.

**Fix.** `listDisplacedShards` returns every intact retiring shard on a node that has not been removed, if the volume awaits a relocation and survives the loss of any rack with those shards, but not with the displaced ones alone. The same holds for hosts in a cluster that can only be host tolerant. If that includes old parity, the conversion's retirement waits.

**Cost.** Such a drain or conversion does not finish, and says which node is down, until the volume has been relocated: the rack returns, or nodes are added. Removing the lost nodes with `--dead` ends the wait too, but is refused where new data would lose its rack tolerance, so replacements or a narrower profile must come first. One dead node on racks of 4, 4, 4, 4 and 3 holds a drain that way (F281). The old parity takes space meanwhile. Repairs do not wait.

**Test.** `TestDrainAndConversionDuringRackOutageKeepRackTolerance` in `statemachine`.

A disk that fails during the outage is [F278](f278-disk-failure-in-rack-outage.md).
