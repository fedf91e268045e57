# F200: `node confirm` into a new cohort split volumes outside a wave

- **Found by** a model's reading of the fix of [F176](f176-new-cohort-ends-rack-tolerance.md), and shown by a unit test.
- **Symptom.** On 4 racks, a node left a cohort with the default 12+3 for a new one. That got 6+3 for rack tolerance, which became the target of the node's volumes.
- **Cause.** Only a cohort that returned from a drain was frozen when it was narrowed.
- **Fix.** It is also frozen if only the narrowing would convert the volumes of its nodes. It is not if one of them comes from a wave, or from a policy below the default.
- **Cost.** Those volumes need a `convert` to become rack tolerant, as the command says.
- **Test.** `TestNarrowingOfANewCohortIsMinimalAndConvertsNoVolume`, which failed before.
