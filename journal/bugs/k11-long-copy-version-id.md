# K11: a copy of over 20 seconds answered without `x-amz-version-id`

**Found by** the model that wrote copies; see [copies](../copies.md).

**Symptom.** In a versioned bucket, the client of a long copy could not name the version that it had written.

**Cause.** The response starts after 20 seconds, to keep the connection active, and the commit assigned the ID. An ID contains the
sequence number that orders the key's versions, so a random one cannot be chosen in advance.

**Fix.** Before the response starts, the gateway asks the tablet for an ID whose sequence number is far above the key's newest: the cluster
time in microseconds, and at least 2^20 more. Other writes count up by one below it. The commit uses that ID. If the commit has already
begun at 20 seconds, the response waits for it. Trailers were rejected, because SDKs do not read them.

**Cost.** One read per long copy. The copy fails with a retryable error if the ID no longer fits: the versioning state has changed, or a
long copy to the same key that started later has committed first. [F113](f113-concurrent-long-copies.md) removed the second case.

**Tests.** `TestLongCopyReportsItsVersionID`, `TestCommitUsesProposedVersionID`.
