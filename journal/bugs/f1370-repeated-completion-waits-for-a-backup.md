# F1370: a repeated completion got 503 during a backup

- **Found by** a model-run test of the fix of F805.
- **Symptom.** An upload whose key had moved was completed and overwritten during a backup. Its repetition waited 20 s and got 503. So did that of an upload that was aborted after a refused completion.
- **Cause.** The gateway waited until the owner's outbox had delivered the decision to the home of the parts, and a backup suspends that delivery.
- **Fix.** If the home is undecided, the gateway reads the decision from the owner's outbox (`FindUndeliveredCompletion`, level 5).
  If the key has moved again, only a former owner has the decision, and nothing records which. So the gateway then asks all tablets, and takes the first decision.
- **Cost.** Two more calls in the first case, and one per tablet in the second. An unavailable tablet delays the next poll of the home by at most a second.
- **Tests.** `TestRepeatedCompletionDoesNotWaitForABackup`, and the repetitions in `TestForeignContentRaces`.
