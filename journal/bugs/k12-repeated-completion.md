# K12: a repeated CompleteMultipartUpload got `NoSuchUpload`

**Found by** a model's [design review](../design-review-s3.md#not-fixed).

**Symptom.** A client that had lost the response and retried got a final error for a write that had taken effect, if the version had been
overwritten or deleted meanwhile, or had 1,000 newer ones. A repetition with a wrong size or checksum got 200.

**Cause.** The repetition searched the key's versions for the upload's content.

**Fix.** A completion stores a receipt under its upload ID, in table `7`, and a repetition is checked against that. The receipt is freed with
the content. A lifetime of its own was rejected: `gc --wait` must leave no digest of a deleted object.

**What remains.** Once the content has been collected, a garbage delay after its deletion, the answer is `NoSuchUpload`. So it is for uploads
that were completed before the upgrade.

Every lifetime of a receipt has this case at its end. An unlimited one would keep a record, with the digest of deleted bytes, for every upload that has ever been completed.
Answering 200 for an unknown ID would acknowledge aborted uploads. `--garbage-delay` sets the lifetime. [F805](f805-repeated-completion-after-move.md) makes it the same for moved keys.

**Cost.** One small record per multipart object.

**Tests.** `TestRepeatedCompletionSucceedsAfterOverwrites`. `TestRepeatedCompletionFindsNoncurrentVersion` expected the error directly after the removal, and now does after the collection, where it is also marked as an expected failure.

An independent model-run review has read the argument, and found that it holds.
