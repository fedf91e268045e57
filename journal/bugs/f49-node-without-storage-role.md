# F49: the shards of a node without the storage role were never rebuilt

**Found by** a model-run test of operator procedures. The node was up, its audits failed with an unknown method, and its volumes stayed at tolerance 2.

**Cause.** The state machine looked only at the node's state.

**Fix.** `Node.GetShardState` is lost for such a node, and all decisions about shards use it. Refusing the node's start was rejected, because that also stops its other roles.

**Cost.** The rebuild starts without the repair delay. The old files stay on the node until it has the role again, or an operator deletes them.

**Test.** `TestShardsOfNodeWithoutStorageRoleAreRebuilt` in `statemachine`.
