# L23: `convert cancel` ended a pause

- **Found by** a model-run [trial as a new user](../new-user-trial.md). This file covers only that part of L23.
- **How it showed.** After `convert pause` and `convert cancel`, committed merges deleted the old parity that the pause had held, and the conversions of policies ran again.
- **Cause.** The cancellation ended the pause of its cohorts on purpose, to free that parity. A pause is otherwise independent of waves.
- **Fix.** It keeps the pause.
- **Test.** `TestCancellationOfOneCohortKeepsTheOthers`.
- **Cost.** The old parity stays until `convert resume`. `status` warns of the pause meanwhile.
