# F1317: the manual's retirement of a cohort was refused

- **Found by** a model-run review.
- **Symptom.** `node drain --cohort old` answered "no gateway would be left", without a remedy.
- **Cause.** `deploy` gives the gateway and metadata roles to the first hosts, and none to later ones. The refusal is right: the removal would take all of them.
- **Fix.** The manual has the missing step, and the refusal names it.
- **Cost.** None.
- **Test.** `TestStopAndDrainKeepWritableNodesAndGateway`.
