# F201: a new cohort inherited 3+3

- **Found by** a model's reading of the fix of [F176](f176-new-cohort-ends-rack-tolerance.md), and shown by a unit test.
- **Symptom.** Beside a 3+3 cohort on 4 racks, a new cohort got 3+3, although 6+3 survives the loss of a rack.
- **Cause.** The candidates began at the other cohort's data count.
- **Fix.** The wider divisors of the cohort's own profile are tried first.
- **Cost.** None.
- **Test.** `TestNarrowingOfANewCohortIsMinimalAndConvertsNoVolume`, which failed before.
