# F98: DeleteBucket disclosed a key name without the read right

**Found by** a model-run test of access guards.

**Symptom.** A key with only `manage` got an object's name and version ID in the message of `BucketNotEmpty`.

**Cause.** The message was written to help, without regard to rights.

**Fix.** It names no key.

**Cost.** The client must list the versions to see what remains.

**Test.** `TestConcurrentRequestsAreNotRefused/RejectedBucketDeletion`.
