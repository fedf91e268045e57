# F130: packed objects regained no redundancy in a quarantine

- **Found by** a model-run test of the fixes of waves and repair.
- **Symptom.** In a quarantine, the readable objects of a packed row with an undecodable block regained no redundancy.
- **Cause.** They need a move, and `runPass` skipped all moves in a quarantine.
- **Fix.** The quarantine of a restore allows the moves of damaged rows, and no others. The copy goes to a volume of the new restore epoch, and the old files stay whole, so a second restore finds what the first did.
  The Decode step now starts that pass too. It had waited for the next periodic one, which took up to a minute.
- **Cost.** The old copy keeps its space until the release. After lost moves nothing moves until the restore that `status` asks for, because the tablet would issue the blocks of its forgotten rows again.
- **Test.** `TestReadableMembersOfUndecodableRowAreMovedInAQuarantine` in `test/crash`, which also restores again.
