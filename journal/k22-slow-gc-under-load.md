# K22: `gc --wait` under load exceeded 90 s

- **Found by** a model-run check of the promises, on an overloaded machine. Small moves stood still for 15 s, and `scrub --wait` took 5 minutes in a split.
- **Cause.** Not established. F58 has the same symptom for moves, and is fixed.
- **Attempt.** Three clients overwrote and deleted small objects on links of 200 Mbit/s, without a garbage delay. `gc --wait` took up to 14 s before the fix of F58, and up to 9 s after it, in three calls each.
  That does not reproduce the bug. The scrub was not examined.
- **State.** Open, without a test.
