# F37: a copy ignored a condition or range that it could not parse

**Found by** a model-run test of S3 semantics.

**Symptom.** A copy with an empty `x-amz-copy-source-if-unmodified-since` or `-range` got 200. So did one whose failing date ended in `UTC` or was in ISO 8601.

**Cause.** Copies shared the evaluation of GET, where HTTP requires that an invalid date be ignored. The range was tested for a non-empty value, not for presence.

**Fix.** A copy refuses a date or range that is present and does not parse, and an empty ETag, with 400. One parser now reads all dates of
conditions, including those variants. An empty `If-Range` had the same mistake, and now selects the whole object.

**Cost.** None.

**Tests.** `TestUnparsableConditionRefusesWrite`, `TestEmptyIfRangeSelectsWholeObject`.
