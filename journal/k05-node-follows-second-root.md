# K5: a storage node follows a second root

A model-run review of the lineage found that a storage node which missed a change of the root's members accepts a second root, loses its shards to it, and then refuses the real one.

The node cannot decide this: both lineages extend the head that it knows. Resetting its file automatically was rejected, because a second root could use the same path.
So the fix is that of [K3](k03-second-root.md): the nodes that have seen the change keep the second root from forming. The cases that remain there still reach such a node, and all exceed the fault limit.

In `TestFiveFormerMembersFormNoSecondRoot`, one storage node misses the change and starts beside the former members. It then accepts the real root's `gc`.

`TestFormerMembersFormNoSecondRootAmongUnawareWitnesses` shows that a node still follows such a root, and is expected to fail.
