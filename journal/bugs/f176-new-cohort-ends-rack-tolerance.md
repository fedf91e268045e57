# F176: a new cohort ended the rack tolerance of writes

- **Found by** a model-run test of placement.
- **Symptom.** A cluster of 3 racks had been created at 12+3 and converted to 6+3. Hosts that joined in a fourth rack under a new cohort name got 12+3, and the loss of that rack took later writes.
- **Cause.** A cohort without a policy has the default profile, and only `convert` compared failure domains.
- **Fix.** Every edit of the map that gives a cohort its first permanent storage node compares its profile with the other cohorts'. If one of those survives a larger failure domain,
  the same transaction gives the cohort the widest profile that does too. That covers a registration, `node confirm` and a new storage role. [F191](f191-cancelled-drain-narrows-cohort.md) covers a cancelled drain.
- **Cost.** The first node decides, so a cohort whose later nodes add enough racks needs a `convert` to get the default. Existing cohorts, and those of an active wave, keep their profile.
- **Test.** `TestNewCohortKeepsTheRackToleranceOfWrites`, which failed before.
