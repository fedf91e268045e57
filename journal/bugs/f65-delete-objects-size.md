# F65: DeleteObjects could exceed the transaction limit

**Found by** a model that followed a lead from reading the code.

**Symptom.** 1,000 objects with the longest keys, headers and tags in one tablet all got `InvalidRequest`: 26 MB against a limit of 16 MiB.

**Cause.** A delete marker rewrites the version below it, and all targets of a tablet shared one transaction.

**Fix.** The gateway sends at most 256 targets per transaction, in order. The largest target measured 32 KB, half of its share. The lifecycle scan already used that count.

**Cost.** Up to 4 commits per tablet instead of one.

**Test.** `TestConcurrentRequestsAreNotRefused/LargestDeleteObjects`.
