# F152: an overlapping drain and conversion ended the rack tolerance of writes

- **Found by** a model-run test of placement.
- **Symptom.** `node drain` and `convert --to 12+3` refused each other in sequence, and both succeeded together. One rack's loss then took new objects.
- **Cause.** The command checked the racks, and the root compared only the intents with those that it had seen.
- **Fix.** The root checks the required failure domains in the transaction of each drain and removal, as it does for waves, cancellations and labels.
- **Cost.** None.
- **Test.** `TestRootRefusesIntentThatWasCheckedUnderAnEarlierPolicy`, which failed before.
