# F191: a cancelled drain narrowed its cohort

- **Found by** a model-run test of the fix of [F176](f176-new-cohort-ends-rack-tolerance.md), which caused it.
- **Symptom.** On 4 racks, cohort a had 12+3 and cohort b 6+3. A drain of all of a and its cancellation gave a 6+3, and split its volumes outside any wave.
- **Cause.** A cohort whose nodes were all draining counted as new. So it did when a node joined it, replaced a disk or was confirmed into it.
- **Fix.** The start of a drain records the failure domain that the cohort's profile survives. A cohort that still has a storage node is narrowed only to regain that domain,
  as after a rack has left during the drain. It is then frozen, so its volumes are not converted.
- **Rejected.** Never narrowing such a cohort. The drain of a rack ignores cohorts that are leaving, so the cancellation could end the rack tolerance of writes.
- **Cost.** One optional field in the root's configuration. A drain that an earlier version started lacks it, and its cancellation keeps the profile, as in that version.
- **Test.** `TestCohortThatReturnsFromADrainKeepsItsProfileAndRackTolerance`, which fails without the fix. It replaces the cancelled drain in the test of F176, which required the narrowing.
- **Report.** `drain --cancel` prints such a narrowing: `TestCancelledDrainReportsTheNarrowingOfItsCohort`.
