# F317: the removal of a dead host merged the copies in another cohort

- **Found by** a model-run test of the fix of [F302](f302-copy-in-another-cohort-is-merged.md).
- **Symptom.** On 3 hosts, compaction had copied objects of a cancelled split to a cohort at 12+3, and the split was repeated. A dead host was removed before its replacement had joined. The copies were merged, and stayed without host tolerance after the replacement.
- **Cause.** `mayBeCopyFromCancelledSplit` compared the policies on the present hosts only. On two hosts neither is host tolerant.
- **Fix.** Like `getProfileDomain`, it counts one further rack or host for a narrower policy. Nothing changes if the merge's target is rack tolerant.
- **Cost.** The cost of F302 also applies to a cluster that is one rack or host short of the narrower policy's tolerance.
- **Limit.** By the code, a move out of the narrower cohort between the removal and the replacement still gets no `BlocksMerge` from the fix of [F309](f309-compaction-into-a-less-tolerant-cohort.md). That was not tested.
- **Test.** `TestCopyInAnotherCohortIsNotMergedAfterADeadHostIsRemoved` failed before.
