# F278: a disk failure during a rack outage ended the rack tolerance of old objects

**Found by** a model-run test of racks. One of five racks was off for longer than the repair delay, a disk of another was replaced and repaired meanwhile, and the first returned.

**Cause.** The rest of [F268](f268-drain-in-rack-outage.md). The disk's shard cannot be kept, and the repair could rebuild it in a rack that already had 3 shards without a copy elsewhere. Between the return of the lost rack and the relocation, the loss of that rack made 5 of 24 objects unreadable.

**Fix.** `preferOriginalDomains` now counts a slot with a displaced shard in that shard's rack or host, if the usual target would not survive and another does. The repair takes the usual target otherwise, and never waits.

**Cost.** The preferred target may be in another cohort, as for any other tolerance.

**Test.** `TestDiskReplacementDuringRackOutageKeepsRackTolerance` in `statemachine`.

**Second fix.** If the repair begins before the disk is replaced, the only free node may be in such a rack. `decideMoveToOriginalDomains` now relocates that slot during the outage, once a node has joined with which the volume survives. That copies one more slot. `TestLateDiskReplacementDuringRackOutageKeepsRackTolerance` failed before.

**Open.** The exposure remains if the rack returns before that relocation, or if no move of a single slot ends it. The repair cannot avoid it: a failed node that has not been replaced cannot be told from those of the lost rack, so its shard counts as one that returns. A swap of two slots needs no free node, but has the same obstacle, and was not built. `TestDiskReplacementAfterRackOutageKeepsRackTolerance` is expected to fail.

**Closed.** That test now passes, because a copy yields its node. The rest is a [limit](../fit-and-release.md#limits).

**Reviewed with [F738](f737-writes-to-unprotected-volumes.md).** The loss needs the failed disk and a whole rack at the same time, so it is also fatal without the repair, and no refusal avoids it.
Only a split of every affected volume would, which [was rejected](../fit-and-release.md) because each outage of one of 5 racks would split all data. The status was incomplete, and now covers each stage.
While lost nodes leave too few racks or hosts, it warns and names the remedies; for hosts it had said nothing. Once they have returned or been replaced, the volume is in the repair backlog until it survives, even if its relocation lacks space.
`TestStatusWarnsOfTopologyThatExposesData` and `TestRepairBacklogHasVolumeThatViolatesTheFailureDomain` show both.
