# F128: packing converts during pause (open)

- **Found by** a model-run test of the fixes of waves and repair.
- **Symptom.** Packing gives objects the profile of a paused wave, even one with fewer parities, and a cancellation keeps that.
- **Cause.** Moves use the wave's policy.
- **Not attempted yet.**
- **Test.** `test/reproductions/packing_converts_during_pause.py`, expected to fail.
