# F1242, F1243: many access keys stopped a purge and a restarted gateway

- **Found by** a model-run test of limits: `f1242_purge_fails_with_many_keys.py`, `f1243_many_keys_stop_restarted_gateways.py`.
- **Symptom.** With 10,000 keys of 1,550 bytes, `customer purge` always failed (F1242). With 44,000, a restarted gateway answered 503 to every request (F1243).
- **Cause.** One transaction revoked all keys of a customer, and one reply had all keys.
- **Fix.** That of [F1312](f1312-unbounded-keys-and-activity.md), which a review had found independently, and which has the cost and what remains. Both scripts pass with it.
- **Tests.** `TestResetRevokesMoreKeysThanATransactionHolds`, `TestPagesOfChangesMissNoRecord`.
