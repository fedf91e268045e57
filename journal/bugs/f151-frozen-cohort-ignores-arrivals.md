# F151: a cancelled cohort never converted the volumes that moved into it

- **Found by** a model-run test of F101's fix.
- **Symptom.** A drain moved 6+2 volumes into a 6+3 cohort whose last wave had been cancelled. They stayed 6+2, and 3 lost nodes took their objects.
- **Cause.** A cancellation freezes the profile of every volume in the cohort, except narrowed ones.
- **Fix.** That exception now also covers a volume that a move or a repair brings into a cohort with a stricter policy, and a packed volume that has kept the profile of its sources.
  `node confirm` ends the freeze for the volumes of a node that enters the cohort from a weaker policy.
- **Cost.** None. The first fix unfroze the whole cohort, which caused [F183](f183-confirmation-undoes-cancelled-wave.md).
- **Tests.** `TestVolumeThatEntersAFrozenCohortGetsItsProfile` and `TestNodeThatEntersAFrozenCohortGetsItsProfile`, which failed before.
