# F812, F1315: `customer set` took 0 for no limit, and any name for a customer

- **Found by** a model-run test of quotas (`quota_of_zero_removes_quota.py`), and a model-run review (F1315).
- **Symptom.** F812: `--quota 0` removed the quota. F1315: a misspelt name got the limit, and the customer had none.
- **Cause.** The record stores no limit as 0, and the command created a customer so that limits could precede its first key.
- **Fix.** Each limit refuses a value that is or rounds to 0. The command refuses a name without a key or record.
- **Cost.** Scripts must pass `none`, and create a key before they set limits.
- **Test.** `TestLimitOfZeroIsRefused`, `TestCustomers`.
