# F1370: a repeated completion got 503 during a backup

- **Found by** a model-run test of the fix of F805.
- **Symptom.** An upload whose key had moved was completed and overwritten during a backup. Its repetition waited 20 s and got 503. So did that of an upload that was aborted after a refused completion.
- **Cause.** The gateway waited until the owner's outbox had delivered the decision to the home of the parts, and a backup suspends that delivery.
- **Fix.** If the home is undecided, the gateway reads the decision from the owner's outbox (`FindUndeliveredCompletion`, level 5).
- **Cost.** Two more calls in that case. The repetition still waits if the key has moved again before the decision was delivered, which normally takes a second: only a former owner then has it.
- **Tests.** `TestRepeatedCompletionDoesNotWaitForABackup`, and the repetitions in `TestForeignContentRaces`.
