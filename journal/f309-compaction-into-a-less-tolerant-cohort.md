# F309: compaction into a cohort with a less tolerant policy ends host tolerance (open)

- **Found by** a model-run test, as a variant of [F302](f302-copy-in-another-cohort-is-merged.md).
- **Symptom.** On 3 hosts, one cohort had finished its split to 6+3, and an added cohort was converted to 12+3. After deletions and `gc`, up to 12 of 22 objects were unreadable without one host.
- **Cause.** The source has its policy's profile, so `BlocksMerge` is false. A destination in the added cohort gets `IsNarrowed`, and that cohort's policy merges it.
- **No fix was built,** for lack of time to test one. `GetSourceTolerance` could set `BlocksMerge` if any cohort's policy tolerates less than the source. The fix of F302 would then refuse the merge.
- **Test.** `TestMoveBlocksAMergeByALessTolerantCohort` is expected to fail.
