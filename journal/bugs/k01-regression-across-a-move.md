# K1: metadata that regressed across a move destroyed older objects

- **Found by** the model that wrote the [moves](../moves.md#what-the-tests-found), with a sole voter that returns with an old disk.
- **Symptom.** The extents pointed at punched rows. The tablet issued the packed volume's number again, and the next sweep deleted the copies: a restore then found 0 of 60 objects.
- **Cause.** The row of a forgotten move looks like that of a failed move, which has to be erased. The lineage changes only with the members, so it did not show the regression.
- **Fix.** The lineage also counts the moved bytes. Every punch and deletion already takes the lineage to the root, and the root's to the storage node, so both store the count before an old copy
  is freed. A new leader compares its count with the root's, and the root compares its own with the probe replies. A lower count proves a loss of committed records.
  The shard files are then quarantined and moves stop. The cluster serves and repairs, and `status` asks for a backup and a restore, whose search finds the copies.
  Without a regression, failed moves and deleted bytes are erased as before.

| Rejected | Why |
|---|---|
| Searching the unlisted rows before each audit | Sweeps, deletions of volumes and retirements destroy them too, and an unlisted volume has no audit |
| A lineage token per move | The list would grow without bound, and the root would refuse the tablet, which stops its writes and repairs |
| The root as the only witness | On 8 servers it shares its disks with the tablets, and regresses with them |

- **Cost.** A linearizable read per confirmation. After a move, one write of the root, and a synced file on each node at its next such call. `root-lineage.json` has format 2.
- **Before the first probes.** A regressed root could delete a copy before any node had answered it. A node cannot simply refuse a lower count, because late calls carry one too.
  So each root process puts a random ID into its lineage, and a node accepts a lower count only under an ID that has shown it an equal one. Probes take the count to the nodes that have only received copies.
  The ID changes with the quarantine, and a punch or deletion that was decided under an earlier map fails at its confirmation.
  Waiting for a round of probes was rejected: it would delay every failover, and protect nothing while the witnesses are down.
  This costs a synced file per node at most every 10 s while the count changes, and a repeated step if a node restarts under a late call.
- **What remains.** The objects are unreadable until the operator restores. A node that has neither been called nor stored a probed count since the first lost move protects nothing by itself. [F211](f211-destination-stores-count-late.md) has the destinations store it first.
  Moves that f29bcb6 made are covered from the first confirmation after the upgrade. [F139](f139-regression-across-a-drain.md) extends the count to data shards.
- **Tests.** `TestRegressedRootAuthorizesNoDeletionBeforeItsFirstProbeReply`, `TestProbesBringTheCountOfMovedBytesToIdleNodes`, `TestUnconfirmedLeaderDestroysNothing`, `TestObjectsSurviveRollbackOfTheirMoves`, `TestObjectsSurviveRollbackOfMovesIntoListedVolume`, `TestTabletThatLacksAConfirmedMoveIsQuarantinedOnce`. `TestReadsAfterRollbackOfMoveReturnTheirBytesOrFail` now releases the quarantine before it packs again.
