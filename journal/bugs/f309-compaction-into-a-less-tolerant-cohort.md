# F309: compaction into a cohort with a less tolerant policy ended host tolerance (open during that cohort's wave)

- **Found by** a model-run test, as a variant of [F302](f302-copy-in-another-cohort-is-merged.md).
- **Symptom.** On 3 hosts, one cohort had finished its split to 6+3, and an added cohort was converted to 12+3. After deletions and `gc`, up to 12 of 22 objects were unreadable without one host.
- **Cause.** The source has its policy's profile, so `BlocksMerge` was false. A destination in the added cohort got `IsNarrowed`, and that cohort's policy merged it.
- **Fix.** `GetSourceTolerance` sets `BlocksMerge` if some cohort's policy tolerates less than both the source and the source's policy. The fix of F302 then refuses the merge, and now also counts a cohort that has the default profile.
  Nothing changes if every policy is rack tolerant. Placement is unchanged.
- **Cost.** Such copies stay narrow, and are reported as blocked by "too few hosts", until the next `convert` of their cohort, or until no policy is more tolerant.
- **Still open.** A copy that is made while a running or paused wave selects a less tolerant cohort is merged. With `BlocksMerge` it would count toward that wave and keep it from finishing, and a repeated `convert` would only join the wave.
- **Tests.** `TestMoveBlocksAMergeByALessTolerantCohort` and `TestCopyKeepsTheHostToleranceOfACohortWithTheDefaultProfile` failed before. `TestMoveAllowsAMergeUnlessOnlyAnotherCohortIsLessTolerant` bounds the cost.
  `TestMoveBlocksAMergeDuringTheWaveOfALessTolerantCohort` is expected to fail.

**Closed** by the rules of [fit and release](../fit-and-release.md).
