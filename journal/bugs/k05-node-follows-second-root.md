# K5: a storage node follows a second root

A model-run review of the lineage found that a storage node which missed a change of the root's members accepts a second root, loses its shards to it, and then refuses the real one.

The node cannot decide this: both lineages extend the head that it knows. Resetting its file automatically was rejected, because a second root could use the same path.
So the fix is that of [K3](k03-second-root.md): the nodes that have seen the change keep the second root from forming. The cases that remain there still reach such a node, and all exceed the fault limit.
The proof there covers the node too: it has the same files and gets the same calls as after a cold start without three members, in which it must obey, or no deleted byte would leave its disk.

In `TestFiveFormerMembersFormNoSecondRoot`, one storage node misses the change and starts beside the former members. It then accepts the real root's `gc`.

`TestFormerMembersFormNoSecondRootAmongUnawareWitnesses` shows that a node still follows such a root, and is expected to fail.

**Closed** by the [record before recovery](../record-before-recovery.md).
