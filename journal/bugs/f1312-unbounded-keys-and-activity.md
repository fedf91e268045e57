# F1312: the keys and the activity of a day had to fit one reply or transaction

- **Found by** a model-run review.
- **Symptom.** Beyond 64 MiB of keys no gateway could start, and `usage` failed at 560,000 records in a day. `customer purge` could not end for a customer with 16 MiB of keys.
- **Cause.** None of the three had pages.
- **Fix.** Gateways read pages of 1 MiB, and keep the version of the first, so the next poll has what changed behind the cursor. `usage` reads pages of 50,000 records. Both need level 5. The reset of a customer revokes its keys in transactions of 1 MiB, each under the conditions of the last.
- **Remaining.** A gateway's first read must end within 10 s. `key list` and the stored bytes of all buckets became [F1492](f1492-unpaged-keys-and-buckets.md).
- **Cost.** A call per page.
- **Test.** `TestPagesOfChangesMissNoRecord`, `TestResetRevokesMoreKeysThanATransactionHolds`, `TestActivityPagesHaveEachStoredAndPendingRecordOnce`.
