# F85: metadata servers that missed a restore kept serving

## How it showed

A model-run test of restores put a backup on new servers while the former ones were down or cut off. Those returned with a quorum and kept running.
Gateways of both clusters called their tablets, returned overwritten versions, and acknowledged writes that were then lost.

## Cause

Only Raft messages and fetched maps had their restore epoch checked, and the former servers fetched their maps from their own root.

## Fix

The root's record on every node ([K3](k03-second-root.md)) has the epoch of the latest complete restore.

- A node whose map or replicas precede that epoch fails its probes and exits.
- A gateway or metadata server asks its witnesses for the record before it starts its roles. Probes alone would leave a former cluster a second to serve after its boot.
- A former root that hears of a later epoch from any node passes it on with its probes, which reach the nodes that the backup does not list.
- Each call names the caller's epoch, and a host of an earlier one answers as if it had no replica.
- A gateway asks the storage nodes for the record at its first request, and at every request while its map has fewer than 4 of them up. It needs 4 answers, and a restore misses at most 3 nodes by default.

The epoch that a restore issues at its start was rejected as the signal: after an interrupted restore, the operator may put the earlier directories back.

## Cost, and what remains

A start waits up to 3 s if half of the witnesses are silent. A gateway that reaches at most 3 storage nodes refuses listings and deletions too.

A former cluster that is cut off from every restored node, together with a gateway, its clients and 4 storage nodes that missed the restore, still serves.
No threshold closes that. Such a cluster may have repaired or drained all its data onto nodes that the restore does not know, and then sees exactly what a healthy cluster sees whose
other nodes have died one by one. The brief requires that one to serve. So step 1 of the procedure remains necessary.

That proof covers a former cluster that can decode all its data. One that cannot is beyond the tolerance, and may refuse everything, yet it serves too. A model's review considered three rules for it, and built none:

| Rule | Why not |
|---|---|
| Require half of the storage nodes instead of 4 | Racks of 9, 3 and 3 nodes must serve without the first |
| Refuse if under half of them are up and a volume is undecodable | It would close this part. But every such outage, also without any restore, would then refuse the readable objects, and the deletions that `node remove --dead` requires |
| Let the restore fence the former metadata servers | Its purpose is to replace servers that cannot answer |

Tests: `TestServersThatMissedARestoreStop`, `TestClientCallsNoTabletOfAnEarlierRestoreEpoch` and `TestIsolatedFormerClusterServesNothingAfterARestore`.
`TestFormerClusterWithFourStorageNodesServesNothingAfterARestore` shows what remains, and is expected to fail.
