# F80: in two racks, a stripe had 4 chunks on one host

- **Found by** a model-run test of operators' procedures.
- **Symptom.** With 7 hosts of 4 disks, most hosts were never safe to stop.
- **Cause.** Placement knew racks and nodes only.
- **Fix.** The host is a failure domain between the two. If no placement survives a rack, the same search runs with each host as a rack.
  The rule of F1, conversions, drains and rebalances keep host tolerance, and relocation gives it to existing volumes.
- **Cost.** After the upgrade, such clusters relocate shards once. `convert` refuses a profile that would give up host tolerance.
- **Test.** `TestPlacementAndRelocationReachTheAttainableDomain`, `TestRelocationAndDrainKeepHostTolerance`.
