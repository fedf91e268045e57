# F91: a repeated completion accepted a wrong size, checksum or part number

**Found by** a model-run test of S3 semantics.

**Symptom.** Such a request got 200 once the upload had been completed.

**Cause.** A repetition compared only the ETag.

**Fix.** It is checked against the [receipt](k12-repeated-completion.md), which has the size, the checksum and a hash of the part numbers, and against the stored checksums of the parts.

**Cost.** None.

**Test.** `TestRepeatedCompletionSucceedsAfterOverwrites`.
