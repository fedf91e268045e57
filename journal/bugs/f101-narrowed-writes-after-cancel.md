# F101: after `convert cancel`, narrowed writes were never merged

- **Found by** a model-run test of conversions.
- **Symptom.** Objects that were written as 6+3 for lack of nodes stayed so under a policy of 12+3.
- **Cause.** A cancellation freezes the profile of every volume of the cohort, also of later ones.
- **Fix.** A volume records that it was created narrower than its policy, and is not frozen until it has been converted.
- **Cost.** Volumes of earlier releases lack the flag, and need a `convert`.
- **Test.** `TestNarrowedWritesAreMergedAfterCancellation`.
