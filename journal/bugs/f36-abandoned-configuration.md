# F36: an abandoned change of a bucket's configuration stayed pending until a read applied it

**Found by** a model-run test of S3 semantics.

**Symptom.** The client of PutBucketVersioning disconnected after a few milliseconds. PUTs added versions for another minute, and then a
GetBucketTagging suspended versioning.

**Cause.** The root had recorded the change, but no marker was frozen yet. Only a frozen marker or a configuration request led anybody to finish it.

**Fix.** The root lists pending changes in table `U`, and its leader finishes each that it sees in two rounds, a second apart. A new leader
first scans the buckets, for records from before that table. Rolling a change back was rejected, since a tablet may have it already.
Finishing it under a context without cancellation would not cover a gateway that crashes.

**Cost.** One scan of the buckets per term of the root's leader. A change that an older version left pending takes effect at the upgrade.

**Test.** `TestConcurrentRequestsAreNotRefused/AbandonedChange`.
