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
Running witnesses stopped them only if the recovery lasted over 1 s.

Now a server asks all of its witnesses once after each start, and its replica of the root answers no poll until then, or until there is a map. A reply carries the newest membership, so every recovery
that counts the replica learns the result. Holding back only the replica's own recovery would let six servers that started earlier count its reply. Waiting before the roles start would delay each restart by 3 s beside one silent witness.

A first attempt adopted any newer record, and `TestSecondGroupDestroysNothing` then failed in 10 of 12 runs. A trace of the second attempt showed that the real members get the second root's record from the witnesses,
with index 31 beside their applied index of 32 or 33. Two rules keep it from stopping them:

- A replica ignores a record at or below its applied index. It has applied that change, or the change is not in its history.
- A root whose lineage most storage nodes refuse omits its members from its probes. Without that, a second root with a longer log stopped the real one in `TestRefusedSecondRootLeavesNoRecordThatStopsTheRealOne`.

The tests are `TestOneRunningWitnessStopsSevenFormerMembers`, `TestRunningWitnessesStopAFormerSoleVoter` and `TestSevenFormerMembersWaitForAPendingRecord`.
Three tests of `test/crash` need a second root beside running witnesses, so they now remove `root-record` from the old disk.

## Cost, and what remains

A cold start with 2 or 3 absent servers now also waits for half of the witnesses, or for `declare-lost`. Every node has one more small file.
Any start without a leader of the root takes up to 3 s longer beside a silent witness. A root that has only old disks starts for a backup only without `root-record`.
A second root can still leave its record on nodes that it probes before it has seen the refusals. If that lies beyond the real root's log, the real root starts only once those files are deleted.

A second root still forms if no reachable witness has seen the change, and either a majority of them has missed it or an operator declares the current members lost.
It also forms if 7 former members return unaware, which takes 4 old disks, and reach no aware witness at their start.
They then see an ordinary start of the metadata servers alone. `TestSevenFormerMembersFormNoSecondRoot` shows that, and is expected to fail. Two old disks without any change of members are K2.
`TestFormerMembersFormNoSecondRootAmongUnawareWitnesses` shows the first case on real processes, and is expected to fail.

No protocol prevents the loss in these cases. Let the disks be copied, and the three members and the unaware witnesses stop, at one instant. What returns has the bytes that a power failure at that instant
would have left, and hears nobody else, exactly as if the other three members had died in it. That run is within the tolerance and must serve, so this one serves too, without the later writes.
This is the proof of [K2](k02-old-disks-and-silent-voters.md). The runs differ only in the silence of the servers that replaced the three, and a rule that waits for those leaves the same loss to the same faults without a replacement.

Two more rules were rejected for that reason, without being built:

| Rule | Why not |
|---|---|
| Change the root's members only once a majority of the witnesses has stored the intent | The writes are then lost as K2. The root would also stay at 5 of 8 voters while most nodes are down, where one more crash ends it |
| Let `declare-lost` skip the witnesses only with `--risk-losing-writes` | Declaring the holders of a write lost beside two old disks is K2 too, and that flag also gives up the protection against one old disk |

**Closed** by the [record before recovery](../record-before-recovery.md).
