# F178: a cancellation restored the target of a reversed wave

- **Found by** a model's reading of the code, and shown by a unit test.
- **Symptom.** At 6+3, `convert --to 6+2`, `convert --to 6+3` and `convert cancel` gave all later writes 6+2, although that wave had never finished.
- **Cause.** A wave that replaced an active one recorded that one's target as the earlier profile.
- **Fix.** It records the smaller data count and the larger parity count of that target and of the profile before it. A finished cohort has only its target.
- **Cost.** Cancelling the reversal of an unfinished merge no longer returns new writes to the wide profile. `convert` does.
- **Test.** `TestCancellationDoesNotRestoreAnAbandonedWeakerTarget`, which failed before.
