# F153: a repair ran a paused split into the reserve

- **Found by** a model-run test of F54's fix.
- **Symptom.** On 15 nodes that were 88% full, one was lost during a paused split. All writes then got 507, also after its return.
- **Cause.** Without a spare node, a repair converts to the policy's narrower profile. It ignored the pause, and used the space of repair.
- **Fix.** It obeys the pause, and has the space limit of a split.
- **Cost.** Such a volume stays degraded until the wave is resumed or has space, or a node returns or is added, as it would without a wave.
- **Test.** `TestRepairSplitsOnlyWhereAConversionCould`, which failed before.
