# F1110: `gc` waited for background moves that could no longer commit

- **Found by** a model's reading of the site run's bytes: `gc` had sent 3.8 times the bytes that it moved, where a move sends 2.25 times.
- **Symptom.** A `gc` during a background pass took as long as that pass and its own together.
- **Cause.** A request seals the destinations of background moves, as a wave does. Those moves read and wrote their rows all the same, and the requested pass began after the last had failed.
- **Fix.** A move is cancelled within a second of the seal. See [the speed of `gc`](../gc-speed.md).
- **Test.** `TestMoveIsCancelledOnceItsDestinationIsSealed`.
- **Cost.** Each running move reads its destination's record once a second.
