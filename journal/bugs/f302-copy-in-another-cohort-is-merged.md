# F302: a copy in another cohort lost the host tolerance of a cancelled split

- **Found by** a model-run test of the fixes of [F279](f279-packing-after-a-cancel-is-merged.md) and [F288](f288-compaction-in-an-outage-after-a-cancel.md).
- **Symptom.** On 3 hosts at 12+3, the split of one cohort was cancelled, and disks were added as a second cohort. After deletions and `gc`, objects written during the split were unreadable without one host.
- **Cause.** `placeVolume` draws the destination's cohort by free space. `blocksMerge` only omits `IsNarrowed`, which protected the copy only in a frozen cohort or after a restore. The second cohort's policy merged it.
- **Fix.** `keepsRestoredHostTolerance` also holds without a restore, while any cohort has a frozen policy that is wider than the volume, or a policy that tolerates a larger domain than the merge's target.
  The latter keeps the copy if the split is repeated. Placement is unchanged, so no move or drain needs space in a particular cohort.
- **Cost.** No record tells such a copy from a packed volume that a drain has moved into a wider cohort. Under those policies both stay narrow, and are reported as blocked by "too few hosts", until the next `convert` of their cohort.
- **Limit.** A `convert` of the first cohort to the wider profile also lets the copies in other cohorts merge.
- **Tests.** `TestCopyInAnotherCohortKeepsTheHostToleranceOfACancelledSplit` failed before. `TestPackedVolumeIsMergedIfNoOtherCohortExemptsIt` bounds the cost.
