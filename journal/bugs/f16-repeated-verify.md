# F16: a repeated `convert --verify` skipped its scrub

- **Found by** a model-run test of conversions.
- **Symptom.** Damage from between the two commands went unnoticed, and the merge deleted parity that a row needed.
- **Cause.** The second request joined the wave, and accepted scrubs since the first.
- **Fix.** Every request with `--verify` starts a new wave, and requires a scrub of that wave.
- **Cost.** The remaining volumes are scrubbed again, and the measurement of the wave restarts.
- **Test.** `TestVerificationLastsUntilTheCohortIsConvertedAgain`, which had asserted the wrong behaviour.
