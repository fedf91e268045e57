# F156: a wave from before the upgrade was cancelled only in part

- **Found by** a model's reading of the code, and shown by a unit test.
- **Symptom.** After `convert --all --to 6+2`, an upgrade and `convert cancel`, a cohort without data kept the policy 6+2.
- **Cause.** Records formats 1 and 2 lack `Wave.OriginIDs`, so each cohort counted as a finished request of its own.
- **Fix.** The migration records all cohorts of the wave as one request.
- **Cost.** If they were several, the cancellation also restores the policy of one that had finished.
- **Test.** `TestCancellationRevertsAllCohortsOfAWaveFromBeforeTheUpgrade`, which failed before.
