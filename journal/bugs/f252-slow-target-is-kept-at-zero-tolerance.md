# F252: a repair kept a slow target after further losses

- **Found by** a model-run test of the fix of [F240](f240-slow-target-costs-rack-tolerance.md), which caused it.
- **Symptom.** A repair kept a slow target for its rack. Two more nodes were lost, and the tolerance stayed 0 for over a minute beside three healthy spare nodes.
- **Cause.** A slow disk was reported once, so the decision to keep it was final.
- **Fix.** The samples continue, and each report is decided under the current map.
- **Cost.** One ping per second, and a placement every 4 s, for each such target. A late replacement discards the repair's progress.
  Nodes that are only down count as losses, so a model-run test got the replacement with a restart of two nodes for 10 s. The repair then gives up rack tolerance, which `status` reports, until the right rack has space for clients.
- **Test.** `TestRepairReportsASlowTargetRepeatedly`, which failed before.
