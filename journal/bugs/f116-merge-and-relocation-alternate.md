# F116: a merge and a relocation undid each other without end

- **Found by** a model-run test of the fixes of F5 and F80.
- **Symptom.** On 3 hosts with 6, 5 and 4 disks, narrowed volumes changed their layout about 30 times per second, and were never merged to 12+3.
- **Cause.** Relocation made 6+3 host tolerant by giving one node two slots. The move that prepares the merge separated them again,
  which is allowed because 12+3 cannot be host tolerant there. Relocation precedes the merge, so it ran next.
- **Fix.** Both rules consult `isRelocationUseful`. Relocation skips a host tolerance that the pending merge gives up, and the merge refuses a move
  that relocation would undo, as when a slot in another cohort changes the volume's target. Racks have no such cycle, because no move gives up rack tolerance.
- **Failed attempt.** Moving the slots and merging in one operation also converged, but charged the copies to the conversion, whose traffic bound excludes them.
- **Cost.** Such a volume can lack host tolerance before its merge, as it does afterwards. A pause of the merge restores it.
- **Test.** `TestMergeAndRelocationDoNotUndoEachOther`, `TestMergeIntoAnotherCohortIsNotUndone`, `TestPausedMergeDoesNotDelayHostTolerance`.
