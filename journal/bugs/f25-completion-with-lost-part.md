# F25: an upload was completed with a lost part

- **Found by** a model-run test of backup and restore.
- **Symptom.** A part in the backup had been replaced and collected since. After the restore, ListParts listed it, the completion got 200, and the GET 500.
- **Cause.** Neither call consulted the lost rows.
- **Fix.** ListParts omits such a part, so a resuming client sends it again, and a completion that names it gets `InvalidPart`. Its record stays, because a later restore may revive the row.
- **Cost.** See [F108](f108-undecodable-part.md), which extended the check.
- **Test.** `TestLostPartIsNeitherListedNorCompleted`.
