# F23: a second restore did not bring lost rows back

- **Found by** a model-run test of backup and restore.
- **Symptom.** Nodes that were down in a restore returned. After a new backup and its restore, 20 of 32 objects were still unreadable, and the report had no lost row.
- **Cause.** A restore surveyed only live rows, and copied the lost ones as they were.
- **Fix.** It surveys both, stores each row in the table that the survey selects, and derives `HasLostRows` again. It also clears the undecodable blocks of each volume. The report counts all rows that remain lost.
- **Cost.** A second inspection of each volume with lost rows.
- **Test.** `TestRowsOnLaterNodesSurviveReleaseAndReturnInSecondRestore`.
