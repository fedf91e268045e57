# K36: a failed leader's jobs ignored the pause of some cohorts

- **Found by** a model-run review.
- **Symptom.** Queued jobs went on converting until a new leader stopped them.
- **Cause.** A job did not name its cohorts, so nodes held jobs only under a pause of all.
- **Fix.** Each job names the cohorts of its volume, and probes carry the whole pause.
- **Rejected.** Holding all jobs on the nodes of a paused cohort would miss shared volumes, whose builders can be in another one.
- **Cost.** After a resume, jobs wait for the next probe.
- **Test.** `TestNodeHoldsOnlyTheJobsOfPausedCohorts`.
