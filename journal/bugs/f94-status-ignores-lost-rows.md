# F94: `status` was healthy with rows that a restore had not found

- **Found by** a model-run test of the operator's tools.
- **Symptom.** With 20 of 20 objects unreadable after a restore, `status` was healthy without a warning.
- **Cause.** The summary considered only shards.
- **Fix.** Volumes with lost rows are an outage with a negative tolerance, like other unreadable data, until their objects are deleted. A problem would block the `wait healthy` of the procedure.
  The bytes by fault tolerance still describe the volumes' shards.
- **Cost.** None.
- **Test.** `TestRowsOnLaterNodesSurviveReleaseAndReturnInSecondRestore`.
