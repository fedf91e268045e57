# K3: five former members form a second root

## How it showed

The model-written analysis of recovery predicted it, and `TestFiveFormerMembersFormNoSecondRoot` now shows it on real processes. Three members of the root were replaced while they were down.
They returned with two more on old disks, heard no current member, and elected a leader after the repair delay.

## Cause

Every other tablet counts a silent voter as lost only after it has read the root's record of its members. The root had no record outside itself, and among themselves the five see exactly a cold start with three dead servers.

## Fix

The root gets such a record, so the replica's protocol is unchanged. Probes take the root's published membership to every node, which stores it. A server stores a list of witnesses too,
and asks them while its recovery waits. Any one witness with a newer membership makes it poll that membership. It counts no voter as lost until a majority of the witnesses has answered.

| Option | Why not |
|---|---|
| Compare lineage tokens with the witnesses' | A real replica that lags lacks the latest token too. A membership index needs no comparison, and also names the members to poll |
| Ask the seeds | They are static, and may be just the former members |
| Ask all nodes | 4,000 calls per second from each server. A sample suffices, since every node has the record |
| Require the majority after `declare-lost` too | An operator could not start the metadata servers alone |

## Cost, and what remains

A cold start with 2 or 3 absent servers now also waits for half of the witnesses, or for `declare-lost`. Every node has one more small file.

A second root still forms if no reachable witness has seen the change, and either a majority of them has missed it or an operator declares the current members lost.
It also forms if 7 former members return unaware, which takes 4 old disks. Two old disks without any change of members are K2.
`TestFormerMembersFormNoSecondRootAmongUnawareWitnesses` shows the first case on real processes, and is expected to fail.
