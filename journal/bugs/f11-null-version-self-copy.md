# F11: a copy onto itself from `?versionId=null` undid a concurrent write

**Found by** a model-run test of S3 semantics, without any fault.

**Symptom.** CopyObject from `KEY?versionId=null` to `KEY` ran beside a PUT of `KEY`. Both got 200, and the key then had the old body
as its only version, in 18 of 18 tries. Both serial orders give the new body.

**Cause.** The commit of a copy onto itself requires the content that the copy has read. The gateway set that condition only for a source
without a version ID, on the assumption that an ID names something immutable. `null` does not: a write replaces it.

**Fix.** Every copy whose source and target have one key requires in its commit that the source *version* still has that content, and
inherits headers and tags from it there. That also covers real IDs. If such a version is removed and the key then written, a copy that
commits last has no valid order either. Treating `null` as "the current version" was rejected: it would refuse the restore of a noncurrent null version.

**Cost.** One more lookup for a copy to the same key with a version ID. A copy that loses the race gets 503.

**Test.** `TestCopyToSameKey` in `internal/gateway/object` runs a write, a deletion and a change of tags between the copy's read and its commit.
