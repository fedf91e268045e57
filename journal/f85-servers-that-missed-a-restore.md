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

The epoch that a restore issues at its start was rejected as the signal: after an interrupted restore, the operator may put the earlier directories back.

## Cost, and what remains

A start waits up to 3 s if half of the witnesses are silent. A former cluster that is cut off from every restored node, together with a gateway and its clients, serves metadata
until its next round of probes gets through. It cannot know of the restore, so step 1 of the procedure remains necessary.

Tests: `TestServersThatMissedARestoreStop` and `TestClientCallsNoTabletOfAnEarlierRestoreEpoch`.
`TestIsolatedFormerClusterServesNothingAfterARestore` shows what remains, and is expected to fail.
