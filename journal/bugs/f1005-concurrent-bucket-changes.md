# F1005, F1008: concurrent deletions of buckets, and concurrent changes of one, took quadratic work

- **Found by** a model-run test of the S3 API, `concurrent_bucket_deletions_time_out.py` and `concurrent_configuration_changes_time_out.py`.
- **How they showed.** Without a fault, some of 700 concurrent deletions of one customer's buckets, and most of 300 lifecycle changes of one bucket, took over 60 s.
- **Cause of F1005.** The last step of a deletion writes the owner's bucket count under the bucket's lock key. All were proposed, one won, and the rest were repeated.
- **Fix.** That step takes the owner's lock key, as a creation does. So does a change of a configuration that is large enough to be charged, which writes the same count.
- **Cause of F1008.** The root admits one change of a bucket at a time, and commits each refusal under the lock that the winner needs. Every loser repeated at once.
- **Fix.** A gateway sends one change of a bucket at a time, in order, and waits for a random, growing delay after it has lost to another gateway.
- **Options.** A refusal without a commit is unsafe: an earlier attempt with the same request ID may be the change in progress, and the gateway would apply it twice.
- **Tests.** `TestConcurrentDeletionsOfOneOwnerDoNotConflict`, and `CostOfConcurrentChanges` in `TestConcurrentRequestsAreNotRefused`. The second script now sends equal rules (F1009), so only the test has different ones.
- **Cost.** A change that loses repeatedly to other gateways waits up to 2 s between attempts.
