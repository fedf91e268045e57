# F1593: a mistyped rack converted a cohort's data

- **Found by** a model-run test of the [ranking of joined racks](f1460-f1461-joined-racks-in-moves.md).
- **Symptom.** A cohort had 12+3 on 5 racks, and another 6+3 on 3 others. The files of r0 named r1. The first cohort's data became 6+3, and stayed so after the correction.
- **Cause.** The relocation took nodes of any cohort to satisfy the joined rack, and a shared volume takes the more durable policy.
- **Fix.** A volume that survives the recorded racks is relocated only within its primary cohort.
- **Cost.** If the files are right, such a volume does not survive the joined rack until the confirmation. `status` is degraded meanwhile, as without the other cohort.
- **Open.** A repair still prefers the joined rack to its cohort, and so do [an added parity and a new volume](f1672-added-parity-beside-a-mistyped-rack.md). `test/openbugs/testdata/placement/f1593_*.py` is an expected failure for the repair.
- **Test.** `TestJoinedRackRelocatesNoSlotToAnotherCohort`. The script passes.
