# F120: a cancellation ended the rack tolerance of writes

- **Found by** a model-run test of F107's fix.
- **Symptom.** An operator began a split, removed a dead node that only 12+3 needed, and cancelled the split. The next rack's loss took 9 of 16 new objects.
- **Cause.** `convert cancel` restored the earlier policy without the check of the racks that `convert` makes.
- **Fix.** New volumes keep the wave's profile if the earlier one survives only a smaller failure domain. Refusing the cancellation was not chosen, because a wave must stop at any point. [F150](f150-cancellation-keeps-fewer-parities.md) has corrected this rule.
- **Cost.** Such writes take the space of the narrower profile until the next `convert`.
- **Test.** `TestCancellationKeepsTheRackToleranceOfWrites`, which failed before.
