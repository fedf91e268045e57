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
- No restore misses half of them. So a gateway whose map has under half of them up asks the tablets, once for each map, whether those nodes decode every volume. If not, it needs the answers of half.
  A map from before a cold start lists all as up, so a first request that gets fewer answers asks the same about the nodes that answered ([F223](f223-restarted-gateway-with-broken-links.md)).

The epoch that a restore issues at its start was rejected as the signal: after an interrupted restore, the operator may put the earlier directories back.

## Cost, and what remains

A start waits up to 3 s if half of the witnesses are silent. A gateway that reaches at most 3 storage nodes refuses listings and deletions too.
So does one that reaches under half of them while a volume is undecodable, also without any restore, and it refuses the readable objects as well. That is beyond the tolerance.
If those nodes are dead for good, start empty disks under their names until half are up.

A former cluster that is cut off from every restored node, together with a gateway, its clients and 4 storage nodes that missed the restore, still serves if those nodes decode all its volumes.
No rule closes that. It may have repaired or drained all its data onto nodes that the restore does not know, and then sees exactly what a healthy cluster sees whose
other nodes have died one by one. The brief requires that one to serve. So step 1 of the procedure remains necessary.

A former cluster also serves if nodes that the backup lacks make up its half, and through a running gateway until its failure detector has marked the other nodes down. The first could be closed only by refusing requests in every outage that leaves one volume undecodable.

| Rejected rule | Why |
|---|---|
| Require half of the storage nodes whatever they decode | Racks of 9, 3 and 3 nodes must serve without the first |
| Let the restore fence the former metadata servers | Its purpose is to replace servers that cannot answer |

Tests: `TestServersThatMissedARestoreStop`, `TestClientCallsNoTabletOfAnEarlierRestoreEpoch`, `TestIsolatedFormerClusterServesNothingAfterARestore` and `TestFormerClusterWithAnUndecodableVolumeServesNothingAfterARestore`.
`TestGatewayServesWithoutARackThatHasMostNodes` covers the tolerance. `TestFormerClusterWithFourStorageNodesServesNothingAfterARestore`, whose cluster has no volume, shows what remains, and is expected to fail.

## Closed by a refusal

The former cluster cannot tell that it has been replaced, but the restore can tell that one may be left. Every server that it reaches is fenced already: one with replicas stops the restore, and an empty one joins the new epoch.
The restore now needs `--risk-losing-writes` if the others include a quorum of a tablet, by the backup or by any reached node's record of the root, and either a gateway or 4 storage nodes are missing too.

| Option | Result |
|---|---|
| Require the flag for any silent quorum | It refuses the usual case, in which 5 of 8 servers are destroyed and all other nodes answer. Those servers have no gateway, and a new one would find no 4 storage nodes |
| Stop reached servers that still have replicas | A restore that is run against a healthy cluster by mistake would end it |
| Require the flag for any 4 missing storage nodes | It adds nothing to `--max-missing-nodes`, unless most servers later return on old disks |

Two limits remain, each with at least 4 storage nodes beside a quorum and a gateway. Nodes that joined after the backup and are cut off leave no trace, so only the first option would cover them.
Disks that are put back after the restore undo its fence. That was the scenario of the expected failure, which `TestRestoreRefusesToLeaveAFormerClusterThatCouldServe` replaces.
