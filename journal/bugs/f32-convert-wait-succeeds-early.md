# F32: `convert --cohort --wait` succeeded for an unconverted cohort

- **Found by** a model-run test of conversions.
- **Symptom.** A pause during the collection of summaries marked the cohort as finished.
- **Cause.** The root took the unpaused cohorts from one map, and the tablets summed the unpaused backlog under a later one.
- **Fix.** The backlog is kept per cohort, and does not depend on the pause.
- **Rejected.** Comparing the pause before and after the summaries would miss a pause that is followed by a resume.
- **Cost.** None.
- **Test.** `TestCohortIsFinishedOnlyWithoutBacklog`.
