# F110: the root record of an earlier cluster blocked a cold start

**Found by** a model-run test of the fix of [K3](k03-second-root.md), which had caused it.

**Symptom.** A gateway kept its directory while the cluster was created again. At the next cold start, no metadata server led the root.

**Cause.** The gateway's record had the higher membership index, so it was never replaced. As a witness, the gateway then gave the servers a membership that excluded them all.

**Fix.** Records carry the [ID of their `init`](f109-node-of-an-earlier-cluster.md). A node discards a record with another ID when it gets a map or, without one, at the first probe after its registration.
A node that the root refuses keeps its record, because it may still be a witness of its own cluster. The answer of a witness with another ID is neither adopted nor counted.

**Cost.** None beyond that of the ID.

**Test.** `TestMembersOfAnEarlierClusterBlockNoColdStart`, on real processes.
