# F64: DeleteObjects starved beside writers of its keys

**Found by** two model-run tests, of S3 semantics and of tablets.

**Symptom.** A request for 1,000 keys got no answer in 20 s while clients overwrote one of them.

**Cause.** It locked only its first key. Its transaction is the slower one, so it lost every conflict and ran again.

**Fix.** It locks all of its keys, in sorted order. The lifecycle scan needs no locks, because each run drops the records that have changed.

**Cost.** Writers of those keys wait for the deletion.

**Test.** `TestWritersOfAnyTargetCannotMakeDeletionRunAgain`.
