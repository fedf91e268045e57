# F2: moves took rack tolerance from stored objects

- **Found by** a model-run test of packing.
- **Symptom.** With one node in maintenance, packing left 64 of 200 objects to be lost with one rack.
- **Cause.** Moves share the allocator of F1, and their only guard counted nodes.
- **Fix.** The rule of F1 applies. A move also asks for the largest failure domain that one of its sources survives, which covers sources that are safer than the policy.
  Background moves wait for absent racks as they do for absent nodes.
- **Cost.** `gc` during an outage writes narrower rows, which are merged later.
- **Test.** `TestWritesAndMovesDuringMaintenanceSurviveRackLoss`, `TestMoveKeepsRackToleranceThatPolicyLacks`.
