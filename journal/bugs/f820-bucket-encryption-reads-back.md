# F820: a bucket's encryption read back differently

- **Found by** a model-run test after public reports on other stores, `bucket_encryption_reads_back_differently.py`.
- **Symptom.** A key ARN came back as a name and `BucketKeyEnabled` as false, so a declarative tool always saw a difference. MinIO's `arn:aws:kms:NAME` got 400.
- **Cause.** Only the mode and the key's name were stored, and an ARN needed six fields.
- **Fix.** At level 5 the configuration also keeps both values as they were sent. The short ARN is accepted.
- **Cost.** Up to 2 KiB per bucket in the root. A longer key ID is refused.
- **Tests.** `TestEncryption` (`checkDefaultOfDeletedBucket`), `TestEncryptionDocumentKeepsItsValues`.
