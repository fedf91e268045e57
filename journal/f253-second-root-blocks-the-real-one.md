# F253: the record of a second root keeps the real root from starting (open)

- **Found by** a model-run test of the fix of [K3](k03-second-root.md), which has widened it from cold starts with absent voters to all cold starts.
- **Symptom.** After a second root had run, the real root had no leader, although all of its members ran on current disks.
- **Causes.** Each new leader of the second root sends its record before it has seen the refusals. A second cause is from reading only: beside a silent witness, all voters count as absent for 3 s,
  so they poll the witnesses, and adopt a record that is below their applied index.
- **No fix was built.** Ignoring such a record in those polls would also let a second root with a long log ignore the real record.
  A leader could omit its members until it has replies, which delays the record that prevents a second root.
- **The fix of K3 stays,** because it prevents a loss, whereas this is a refusal that needs a second root first.
- **Test.** `TestRestartedSecondRootLeavesNoRecordThatStopsTheRealOne` shows the first cause, and is expected to fail.
