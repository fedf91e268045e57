# F761: an interrupted DeleteBucket stopped the bucket's transfers for good

- **Found by** a model-run check of recorded requests, `interrupted_bucket_deletion_stops_splits.py`.
- **Cause.** The root's record stayed in deletion while all markers were open. Only a write that met a closed marker cancelled a deletion, and every batch waited for that.
- **Fix.** A transfer that has waited for the same deletion for 5 s cancels it, as such a write does. The converter no longer skips those buckets, so their conversions do the same.
- **Options.** A cleanup in the gateway misses its crash.
- **Test.** `TestRanges/AbandonedDeletion`.
- **Cost.** A deletion that takes over 5 s beside a transfer begins again.
