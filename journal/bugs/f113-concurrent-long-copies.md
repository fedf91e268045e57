# F113: of two long copies to one key, the last to end could fail

**Found by** a model-run test of the fix of [K11](k11-long-copy-version-id.md), which caused it.

**Symptom.** Without any fault, the copy that started first and ended last got `ServiceUnavailable` after all its data had been copied.

**Cause.** A version's ID had to contain its sequence number. The copy had sent its ID after 20 s, and the other copy had since committed a higher one.

**Fix.** The version keeps its ID and takes the next sequence number. Table `z`, which located only the null version, locates such a version too.
Inserting it below the newer version was rejected: listings would then show an order that contradicts earlier listings and the copy's conditions.

**Cost.** One more record for such a version, as part of records format 3, and one more lookup for an ID that does not exist.

**A remainder.** A listing that continued from the ID of such a version after its deletion skipped the versions that had committed before it with higher IDs.
The record in `z` now stays until the key has no version left, which costs one more scan when a key's last version is removed. The format is the same.

**What remains.** A change of the bucket's versioning still fails a long copy with a retryable error. That change takes effect at one instant, so
the commit would have to contradict either it or the header that has been sent. Making the change wait for running copies would let one client block it without a limit.
`TestLongCopyCommitsAfterChangeOfVersioning` is expected to fail.

**Tests.** `TestProposedIDsThatCommitInReverseOrderStayAddressable`, also for that listing. `TestCommitUsesProposedVersionID` required the refusal, and now requires the commit.
