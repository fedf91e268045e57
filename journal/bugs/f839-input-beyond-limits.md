# F839: headers and bucket names beyond the documented limits were accepted

- **Found by** a model-run check of the promises, `input_beyond_documented_limits_is_accepted.py`.
- **Cause.** net/http reads more than `MaxHeaderBytes`. The check of names lacked the prefixes and suffixes that Amazon's "General purpose bucket naming rules" reserve.
- **Fix.** The gateway measures the parsed header. CreateBucket refuses a reserved name unless the bucket exists, and no other operation checks it, so the buckets of earlier releases stay usable.
- **Cost.** One pass over the fields per request. The import of a bucket with such a name needs `--source-bucket` and another `--bucket`.
- **Tests.** `TestHeaderSizeLimitIsExact`, `TestReservedBucketNameIsRefusedUnlessTheBucketExists`.
