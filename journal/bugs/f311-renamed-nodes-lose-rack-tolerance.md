# F311: a late rack whose names known nodes have taken costs the rack tolerance

- **Found by** a model-run test of the fix of [F294](f294-renamed-node-replaces-voter.md).
- **Symptom.** With 12+3 on 5 racks, two racks exchanged their addresses and `deploy` names, and one started 30 s late. Its shards were rebuilt at once into 4 racks, the originals were not kept, and the policy narrowed.
  After its return, objects did not survive the loss of another rack until they had been relocated.
- **Cause.** `claimName` marks the late nodes as replaced. They are then not permanent, so the required domain falls, and their shards do not count as displaced.
- **Why it is open.** No fix was attempted; two were considered. Counting such nodes as permanent would hold the shards and the required domain for ever if they never return, because no command can select a replaced node to remove it.
  Keeping them down under the name that the renamed node has given up would allow a removal. It changes what the checks of addresses, hosts and voters see, and there was no time to test that.
- **Test.** `TestLateRackWhoseNamesKnownNodesHaveTakenKeepsRackToleranceRequired` is expected to fail. It shows the fall of the required domain.

**Closed** by [superblocks](../superblocks.md), which replace the mechanisms and tests above.
