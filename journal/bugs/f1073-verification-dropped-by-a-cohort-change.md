# F1073: a change of cohort dropped a requested verification

- **Found by** a model-run test of the fix of [F748](f748-verification-dropped-by-a-later-wave.md): `cohort_change_drops_requested_verification.py`.
- **Symptom.** After `convert --verify` and `node confirm` of a new cohort name, an old parity was retired without the scrub, and a row with 4 bad chunks was lost.
- **Cause.** The verification belonged to the policy of the nodes' present cohort.
- **Fix.** The confirmation passes a pending verification on in `Config.InheritedVerifications` (level 5). The new cohort's next wave takes it over, and it ends with that wave as any other does.
- **Rejected.** A copy in the new cohort's policy: `PlanWave` takes a cohort without an active or cancelled wave for one that awaits nothing, and a new policy would pin the default profile. Refusing the confirmation would block it for as long as a cancelled cohort stays frozen.
- **Cost.** A field of the configuration. The next merge of the new cohort scrubs all its volumes that have not been scrubbed since the request.
- **Limit.** Before `upgrade finalize`, a confirmation drops the verification as in the previous release.
- **Test.** `TestVerificationFollowsANodeIntoAnotherCohort`.
