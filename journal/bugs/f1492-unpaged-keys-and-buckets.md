# F1492: `key list` and the stored bytes of all buckets had to fit one reply

- **Found by** a model-run review, as the remainder of [F1312](f1312-unbounded-keys-and-activity.md).
- **Symptom.** `key list` failed beyond 64 MiB of keys, which revoked ones count towards. By reading, so did `usage` and the dashboard with about 400,000 buckets whose names and owners have the maximum length. That was not run.
- **Cause.** Neither call had pages.
- **Fix.** At level 5, keys come in pages of 1 MiB, and buckets in pages of 100,000. A later page of buckets is from the latest measurement, and the gap of any page counts.
- **Remaining.** The first page has all customers, at about 100 bytes each.
- **Cost.** `key list` fetches the map, and makes a call per page.
- **Tests.** `TestPagesOfKeysHaveEachKeyOfTheCustomerOnce`, `TestStoragePagesHaveEachBucketAndCustomerOnce`.
