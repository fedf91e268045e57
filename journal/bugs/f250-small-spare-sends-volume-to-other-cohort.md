# F250: a volume left its cohort although a small spare node could hold the slot

- **Found by** a model-run test of drains and repairs with two cohorts.
- **Symptom.** The spare node of a 6+3 cohort had room for a data slot, but not for a parity slot. A repair made the volume shared. A drain was refused, and with `--allow-other-cohorts` it moved the whole volume, which then took the other cohort's profile.
- **Cause.** `replaceSlots` offered the smaller nodes only after a failure or a loss of tolerance; see [F241](f241-large-node-preferred-over-rack-tolerance.md).
- **Fix.** If its placement would make the volume shared, it tries the nodes of the volume's cohort, small ones included. It takes that result unless it is worse by a rule that `PlaceSlots` ranks above the cohort.
- **Cost.** One more placement for such volumes, which is greedy too.
- **Tests.** `TestSlotMovesToASmallNodeOfItsOwnCohort` and `TestRepairPrefersTheRackToleranceToASmallNodeOfItsOwnCohort`.
