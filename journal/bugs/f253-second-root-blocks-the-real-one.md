# F253: the record of a second root keeps the real root from starting

- **Found by** a model-run test of the fix of [K3](k03-second-root.md), which has widened it from cold starts with absent voters to all cold starts.
- **Symptom.** After a second root had run, the real root had no leader, although all of its members ran on current disks.
- **Causes.** Each new leader of the second root sends its record before it has seen the refusals. A second cause is from reading only: beside a silent witness, all voters count as absent for 3 s,
  so they poll the witnesses, and adopt a record that is below their applied index.
- **Attempts.** Three were built and run once each against a restart of the second root. None was kept. The restart had three variants:
  beside running storage nodes, before the storage nodes, and before the storage nodes but beside a gateway.

  | Attempt | Result |
  |---|---|
  | A leader omits its members in its first round of probes | It fixes only the first variant, and delays the real record by a round after each election |
  | A leader omits them until a storage node has reported a lineage | It fixes all three, but weakens the fix of K3: a former sole voter led a second root in `TestGatewayAsOnlyWitnessStopsAFormerSoleVoter` |
  | A probe carries the whole lineage, and a storage node ignores the members if that does not extend its head | It fixes the first two, because a gateway stores no lineage. From reading, a node that has followed a second root would also ignore every later real record |

  Until a storage node answers, neither root's leader nor a gateway can tell which root is the real one. A complete fix would need a lineage in `root-record`, which is a change of its format.
  No fix of the second cause was built: ignoring such a record in those polls would also let a second root with a long log ignore the real record.
- **The fix of K3 stays,** because it prevents a loss, whereas this is a refusal that needs a second root first.
- **Test.** `TestRestartedSecondRootLeavesNoRecordThatStopsTheRealOne` shows the first cause, and is expected to fail. `TestGatewayAsOnlyWitnessStopsAFormerSoleVoter` guards against the second attempt.

**Now a limit:** a second root [exceeds the tolerance](../record-before-recovery.md). The second cause is fixed.
