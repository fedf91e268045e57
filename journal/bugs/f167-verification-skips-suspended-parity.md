# F167: `convert --verify` skipped the parity of a suspended merge

- **Found by** a model-run test of waves.
- **Symptom.** A scrub suspended a paused `separate` merge, and a block of its pending parity went bad. A verified merge then deleted the old parity, and 3 stopped nodes took an object.
- **Cause.** The verifying scrub ran before the merge resumed, and read only the current shards. Its mark then vouched for the resumed ones.
- **Fix.** A scrub marks suspended shards as omitted, like retiring ones. Their commit requires a whole scrub before any retirement. That also covers the scrubs that damage or the scrub interval require.
- **Cost.** A second scrub of each such volume.
- **Test.** `TestVerifiedMergeScrubsTheParityOfItsSuspendedOperation` in `statemachine`.
