# F67: concurrent configuration changes of one bucket got 503

**Found by** a model-run test of S3 semantics.

**Symptom.** Of 16 simultaneous PutBucketLifecycleConfiguration requests, about 6 failed.

**Cause.** One change succeeds per round, and the others gave up after 8 rounds.

**Fix.** The count restarts whenever the bucket's deletion or configuration epoch has advanced, so it ends only a loop in which nothing
happens. CreateBucket and DeleteBucket had the same count, and now retry for 20 seconds. They keep a limit, because uploads may cancel a deletion for ever.

**Cost.** A request waits for the changes that win before it.

**Test.** `TestConcurrentRequestsAreNotRefused/ConcurrentChanges`.
