# F42: `maintenance start` counted full nodes as writable

- **Found by** a model-run test of operators' procedures.
- **Symptom.** With 18 full nodes and 10 new ones, stopping 2 new ones was "safe". All PUTs then got 507.
- **Cause.** The check counted nodes, instead of asking the write path.
- **Fix.** `safe-to-stop`, `maintenance start` and `drain` run `CheckWritable`, with its rules for space and racks, on the map after the change. They refuse only if the change causes the failure,
  now or once the absent nodes are back; otherwise a full cluster could not be maintained. A drain and a removal also refuse to take the last gateway, which is part of F75.
  A drain is refused if new volumes would lose their tolerance of a rack or host. So is a removal, since [F107](f107-removal-ends-rack-tolerance.md).
- **Cost.** The only gateway cannot be drained until another one runs.
- **Tests.** `TestStopAndDrainKeepWritableNodesAndGateway`, `TestDrainKeepsRackToleranceOfNewVolumes`.
