# F830: the first PUT to a recreated bucket got 503

- **Found by** a model-run check of a history, `write_to_recreated_bucket_gets_503.py`.
- **Symptom.** Each gateway refused one write if the former bucket had a default encryption.
- **Cause.** A change of the default evicts the cached record on all gateways, and a deletion did not, although it changes the default of that name.
- **Fix.** The deletion of a bucket with a default evicts it too, and the client's disconnect no longer cancels an eviction. A copy and CreateMultipartUpload, which consume no body, start again with the current default.
- **What remained** is [F1410](f1372-f1410-missed-eviction-refuses-a-put.md): a PutObject or POST that overlapped the change, or whose gateway the eviction had missed.
- **Cost.** Such a deletion waits up to 3 s for a paused gateway.
- **Tests.** `TestEncryption` (`checkDefaultOfDeletedBucket`), `TestCopyToSameKey/OutdatedDefault`.
