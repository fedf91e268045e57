# F128: packing applied the profile of a paused wave

- **Found by** a model-run test of the fixes of waves and repair.
- **Symptom.** `gc` turned 6+3 objects into 6+2 while that wave was paused, and a cancellation kept that.
- **Cause.** A move took its destination's profile from the policy, which a wave changes at its start.
- **Fix.** In a paused cohort the destination has the profile of its sources, or the cohort's earlier one where that is more durable. Such a volume keeps the wave from finishing.
  A move that was running at a pause or a cancellation is repeated if it would lower the tolerance. Stopping all moves was not chosen, because deleted bytes must go within 30 days.
- **Cost.** Rows that are packed in a pause are converted after it. A move into a cohort that is not paused still gets that cohort's policy.
- **Tests.** `TestPackingKeepsTheProfileDuringAPause` and `TestRunningMoveDoesNotApplyAStoppedWave`, which failed before.
