# F1070: the keys between two oversized ones were merged back and forth

- **Found by** a model-run test of [the fix of F760](f757-oversized-keys.md), `two_oversized_keys_cause_endless_merges.py`. That fix caused it.
- **Cause.** A merge began if its range had any key that could move. The oversized key stayed, so its tablet remained a neighbour, and got the same keys back.
- **Fix.** A range that contains an oversized key is not merged.
- **Test.** `TestOversizedKeyIsFoundBehindMovableOnes`.
- **Cost.** Before a merge, the planner reads the small range once more.
