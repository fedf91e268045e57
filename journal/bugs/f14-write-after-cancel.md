# F14: writes after `convert cancel` got the cancelled profile

- **Found by** a model-run test of conversions.
- **Symptom.** After a cancelled conversion to 6+2, 40 of 40 new objects were 6+2, and stayed so.
- **Cause.** An open volume stayed usable if it was created in the latest wave, and a cancellation keeps the ID of that wave.
- **Fix.** No reservation uses a volume below its policy. Gateways hold earlier reservations, so such volumes are also sealed, and `convert cancel` waits for that.
- **Cost.** None.
- **Test.** `TestWritesAfterCancellationGetTheEarlierProfile`.
