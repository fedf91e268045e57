# F1693: F1671 remains below level 5 (open)

- **Found by** a model-run test of the fix of F1671.
- **Symptom.** Before the finalization, the drain of F1671 is accepted, and the loss of the servers' new rack takes the quorum.
- **Cause.** Racks are joined for voters only at level 5, because 275d141b must derive the same placement.
- **Open.** No fix was tried.
- **Test.** `test/openbugs/testdata/placement/f1693_*.py`, an expected failure.
