# F145: a restore wrote off readable rows with sparse zeros

- **Found by** a model-run test of the operator's tools.
- **Symptom.** Three nodes had been copied with `cp --sparse=always`, and a fourth had an old disk. The rows counted as lost, and the release destroyed 9 to 12 of 12 objects.
- **Cause.** The survey verified the hole of only the first file that had one, so a real hole decided for all.
- **Fix.** It verifies a hole in each such file, concurrently. One stored block keeps the row.
- **Cost.** One read per file of a freed row, instead of one per row.
- **Test.** `TestOnlyPunchedBlocksAreEvidenceOfALostRow`.
