# F183: `node confirm` converted a cancelled cohort back

- **Found by** a model-run test of F151's fix.
- **Symptom.** A wave from 6+2 to 12+3 had been cancelled. Confirming one empty node in that cohort converted all its volumes back to 6+2, and 3 lost nodes took them.
- **Cause.** The confirmation ended the freeze of the whole cohort.
- **Fix.** It exempts only that node, until the cohort's next wave (`Config.UnfrozenNodes`, records format 3). A volume that also has a frozen node can only become more durable.
- **Cost.** A volume that a later repair or move puts on that node is exempt too.
- **Test.** `TestNodeThatEntersAFrozenCohortLeavesOtherVolumesFrozen`, which failed before.
