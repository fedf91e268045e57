# F159: two copies onto the same key both passed `x-amz-copy-source-if-unmodified-since`

**Found by** a model-run test of conditional writes.

**Symptom.** Two clients replaced an object's metadata with the same date condition, and both got 200. One update was lost.

**Cause.** The gateway checked the date when it looked up the source. The commit checked only the content, which such a copy keeps while it advances the time.

**Fix.** The commit of a copy to the key of its source checks that date too, and fails with 412. The other three source conditions cannot become false while the content is the same.

**Cost.** One more field in the commit's request.

**Test.** `TestCopyToSameKey/UnmodifiedSince`.
