# F66: a rejected or abandoned DeleteBucket made other clients' PUTs fail

**Found by** a model-run history check and a model-run test of S3 semantics.

**Symptom.** While a client repeated DeleteBucket on a bucket with one object, 2 to 5% of PUTs got 503. After an abandoned one, slow PUTs failed with "the request body expired".

**Cause.** A deletion closed the markers of the empty tablets before it learned of objects elsewhere, and a write gave up after 8 closed markers.
An abandoned deletion reopened nothing, and a closed marker refused the renewal of a body's lease.

**Fix.** A deletion first lists one version, and closes nothing if there is one. A write [counts only attempts without progress](f67-concurrent-configuration.md).
The markers are reopened even if the client has gone, and a renewal passes a closed marker, which covers a crashed gateway.

**Cost.** One listing per DeleteBucket.

**Tests.** `TestConcurrentRequestsAreNotRefused/RejectedBucketDeletion` and `/RenewalBehindClosedMarker`.
