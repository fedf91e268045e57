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

Seven former members, four of them on old disks, need no lost voter, so they elected a leader before they asked any witness. A model's review of this entry found that the witnesses could prevent it.
A failed attempt started the recovery from the node's own record, which the witnesses update at each start. It passed `TestSevenFormerMembersFormNoSecondRoot`, but the real root then found no quorum
after a second root had run: `TestSecondGroupDestroysNothing` failed in 10 of 12 runs, and in none of 12 without it. Probably its members adopted the second root's record. The change is undone, and the first test is expected to fail.

That test first had running witnesses, and depended on a race: a recovery that lasts over 1 s asks them, and then no second root forms. With the seventh server started 3 s late, none did.
Its witnesses now stay stopped, so it shows the cause, a recovery that needs none of them, at any speed.

## Cost, and what remains

A cold start with 2 or 3 absent servers now also waits for half of the witnesses, or for `declare-lost`. Every node has one more small file.

A second root still forms if no reachable witness has seen the change, and either a majority of them has missed it or an operator declares the current members lost.
It also forms if 7 former members return unaware, which takes 4 old disks. Two old disks without any change of members are K2.
`TestFormerMembersFormNoSecondRootAmongUnawareWitnesses` shows the first case on real processes, and is expected to fail.

No protocol prevents the loss in these cases. Let the disks be copied, and the three members and the unaware witnesses stop, at one instant. What returns has the bytes that a power failure at that instant
would have left, and hears nobody else, exactly as if the other three members had died in it. That run is within the tolerance and must serve, so this one serves too, without the later writes.
This is the proof of [K2](k02-old-disks-and-silent-voters.md). The runs differ only in the silence of the servers that replaced the three, and a rule that waits for those leaves the same loss to the same faults without a replacement.

Two more rules were rejected for that reason, without being built:

| Rule | Why not |
|---|---|
| Change the root's members only once a majority of the witnesses has stored the intent | The writes are then lost as K2. The root would also stay at 5 of 8 voters while most nodes are down, where one more crash ends it |
| Let `declare-lost` skip the witnesses only with `--risk-losing-writes` | Declaring the holders of a write lost beside two old disks is K2 too, and that flag also gives up the protection against one old disk |

The expected-failure test keeps the witnesses stopped. A fix must also be tested beside running witnesses that have seen the replacement.
