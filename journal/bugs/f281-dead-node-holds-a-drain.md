# F281: a dead node holds a drain in another rack

- **Found by** a model-run test of the fix of F268, which has caused it.
- **Symptom.** On racks of 4, 4, 4, 4 and 3 nodes at 12+3, a node of the small rack was dead and repaired. A drain in another rack waited, and `node remove --dead` was refused.
- **Cause.** The draining node's shards would restore the rack tolerance if the dead node returned, and the remaining nodes allow no relocation.
- **No fix was built.** A node that will return cannot be told from one that will not, and dropping those shards is the loss of F268. Adding nodes or converting to 6+3 ended such a wait.
- **Test.** `TestDrainAndConversionDuringRackOutageKeepRackTolerance` requires the wait in a rack outage. `TestDrainFinishesBesideADeadNodeOfAnotherRack` shows the bug, and is expected to fail.

**Closed** by the rules of [fit and release](../fit-and-release.md).

A drain that has no spare node still waits, which is a [limit](../superblocks.md#limits).

An independent check has **refuted** the argument that no fix is possible: a split to the profile that fits without the dead node is safe whether or not it returns. A manual `convert --to 6+3` unblocked the drain within a second. The drain does not do that by itself yet: `TestDrainWithoutASpareNodeFinishesBesideALostNode` is the expected failure.
