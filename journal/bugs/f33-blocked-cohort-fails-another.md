# F33: a blocked cohort failed another cohort's wait

- **Found by** a model-run test of conversions.
- **Symptom.** `convert --wait` exited with 1 for a converted cohort, and `convert cancel` then reverted its policy.
- **Cause.** Cohorts finished separately only while another was paused.
- **Fix.** Each cohort finishes by its own backlog, and a wait is blocked only by its own cohorts.
  A cancellation keeps the policy of a request whose unpaused cohorts have all finished.
- **Rejected.** Keeping the policy of every finished cohort would leave an empty one on the cancelled profile after `convert --all`.
- **Cost.** The wave records which request selected each cohort.
- **Test.** `TestBlockedCohortNeitherFailsNorRevertsAnother`.
