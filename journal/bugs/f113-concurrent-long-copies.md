# F113: of two long copies to one key, the last to end could fail

**Found by** a model-run test of the fix of [K11](k11-long-copy-version-id.md), which caused it.

**Symptom.** Without any fault, the copy that started first and ended last got `ServiceUnavailable` after all its data had been copied.

**Cause.** A version's ID had to contain its sequence number. The copy had sent its ID after 20 s, and the other copy had since committed a higher one.

**Fix.** The version keeps its ID and takes the next sequence number. Table `z`, which located only the null version, locates such a version too.
Inserting it below the newer version was rejected: listings would then show an order that contradicts earlier listings and the copy's conditions.

**Cost.** One more record for such a version, as part of records format 3, and one more lookup for an ID that does not exist.

**A remainder.** A listing that continued from the ID of such a version after its deletion skipped the versions that had committed before it with higher IDs.
The record in `z` now stays until the key has no version left, which costs one more scan when a key's last version is removed. The format is the same.

**A change of versioning** after the headers also failed a long copy. Making the change wait for running copies would let one client block it without a limit.
Now the version gets an ID if the state at the headers or the one at the commit gives it one. So it replaces no null version that either state would keep, and an ID that the client has received is right.
The cost: after `Enabled`, the response lacks the new ID, and after `Suspended`, the bucket has one more version than a later write would leave.
`TestLongCopyCommitsAfterChangeOfVersioning` was an expected failure. `TestCommitUsesProposedVersionID` required both refusals, and now requires the commits and the null version.

**Tests.** `TestProposedIDsThatCommitInReverseOrderStayAddressable`, also for that listing. `TestCommitUsesProposedVersionID` required the refusal, and now requires the commit.
