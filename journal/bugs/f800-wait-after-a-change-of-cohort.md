# F800: `convert --wait` succeeded with nothing converted after a change of cohort

- **Found by** a model-run test of waves beside `node confirm`.
- **How it showed.** In a wave of all cohorts, one without volumes finished first. The nodes of the running split then entered it, and the command exited with 0.
- **Cause.** The list of finished cohorts only grew.
- **Fix.** A cohort stays in it only while its pass is complete. Pending deletions elsewhere and a pause still do not remove it.
- **Test.** `TestFinishedCohortIsAwaitedAgainOnceItHasEarlierVolumes`.
- **Cost.** A finished cohort in which a gateway writes narrow volumes is awaited for its remaining catch-up passes, at most two per leader of the root.
