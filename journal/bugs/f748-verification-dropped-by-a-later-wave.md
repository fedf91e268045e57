# F748: a later `convert` dropped a requested verification

- **Found by** a model-run test of commands in sequence: `convert --verify`, `convert cancel`, and `convert` again.
- **Symptom.** A committed merge, whose old parity a maintenance held, was retired without the scrub. A row with 2 bad chunks in each half was lost.
- **Cause.** `PlanWave` replaced the cohort's whole policy, with its `VerificationWaveID`, unless the active wave had that target. A reversal and a second merge did the same.
- **Fix.** A new wave drops the verification only if the cohort's previous wave has finished, so that no old parity awaits it.
- **Rejected.** Keeping it for good would make every later merge read all volumes that were written since.
- **Cost.** A merge after a cancelled `--verify` scrubs the volumes that have not been scrubbed since that command.
- **Test.** `TestVerificationLastsUntilAWaveOfTheCohortHasFinished`. Its predecessor had asserted the bug. Script: `conversion_after_cancel_drops_requested_verification.py`.
