# F1672 (open): an added parity beside a mistyped rack converts data

- **Found by** a model-run test of the fix of [F1593](f1593-mistyped-rack-converts-data.md). It is a regression from 275d141b, which keeps the recorded racks.
- **Symptom.** A cohort had 12+3 on 16 nodes in 6 racks, and another 6+3 on 3 others. The files of r4 named r0. A conversion of the first cohort to 12+4 left data in 6+4, also after the correction. No node had failed. New writes beside a mistyped rack were also seen to become 6+3 in another cohort.
- **Cause.** `PlaceSlots` prefers the [joined racks](f1460-f1461-joined-racks-in-moves.md) to the cohort, and `overridesConversion` lets a conversion that only adds tolerance use any node. A shared volume takes the more durable policy. The fix of F1593 restricts only relocations.
- **Fix.** None was tried. Ranking the cohort first would change every placement, and would cost the tolerance of the joined rack if the files are right. Earlier changes of that ranking have caused new bugs. The bug costs space and traffic, and loses no data.
- **Test.** `test/openbugs/testdata/placement/f1672_*.py` is an expected failure.
