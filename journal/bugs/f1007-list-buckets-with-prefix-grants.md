# F1007: ListBuckets took minutes for a key with many prefix grants

- **Found by** a model-run test of the S3 API, `list_buckets_takes_minutes_with_prefix_grants.py`.
- **How it showed.** With 1,000 grants on `*` and 5,000 buckets, the gateway computed for minutes, also after the client had left.
- **Cause.** `visitRights` scanned all grants once for each prefix grant on `*`, and ListBuckets called it for every bucket, whatever the page size. Each listing of objects paid the same square once.
- **Fix.** A grant on `*` decides on its prefix unless a grant of the bucket does, so only those are compared. ListBuckets stops after its page, or when its request ends.
- **Options.** An index of prefixes in each cached key would be faster still, but is a second form of the grants.
- **Tests.** `TestRightsOfABucketTakeTimeLinearInTheGrants`. `TestRightsOfAPrefixFollowFromThoseOfItsKeys` shows that the answers are the same.
- **Cost.** None.
- **Removed again.** The loop also checked the request's context. A client that had closed its sending side then got 500 now and then, which `TestReadsIgnoreInputWithoutEffect` showed in CI. The loop is short without it.
