# F262: a narrowed volume stays narrow if only that survives a rack loss

- **Found by** a model-run test of placement. f29bcb6 shows it too.
- **Symptom.** 15 nodes in 3 racks had the policy 12+3. Objects written while one node was down stayed at 6+3, and `convert --to 12+3 --all --wait` failed with "too few racks".
- **Cause.** 6+3 survives the loss of one of 3 racks, and 12+3 does not. `checkTargetPlacement` refuses every merge that ends rack tolerance.
- **No fix was built.** Exempting volumes with `IsNarrowed` would also merge the destinations of moves, which are narrowed to keep the rack tolerance of their sources.
  Distinguishing the two needs a new field in the volume record. The refusal costs space: 1.5 times the size of those objects instead of 1.25.
- **Test.** `TestNarrowedVolumeOnThreeRacksReachesItsPolicy` is expected to fail.

**Closed** by the rules of [fit and release](../fit-and-release.md).
