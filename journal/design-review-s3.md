# Design review of the S3 layer (model-run)

A language model that wrote none of the code read `internal/gateway/s3`, `metadata` (buckets, versions, uploads, lifecycle, garbage), `object`,
`access`, `lifecycle`, `checksum`, the history checks of `workload`, and the authorization in `server`. No person has reviewed the findings.
It looked where features meet: copies, versions, Object Lock, rights, multipart uploads, lifecycle rules and caches.

It found no way to remove a locked version, and none to reach another customer's bucket. Both checks have one location each
(`removeVersion`, and `fetchBucket` with `getBucket`), which every path passes. A search for duplicated blocks found no shared logic.

## Fixed

| Finding | Evidence | Fix |
|---|---|---|
| A copy onto itself undid an acknowledged PutObjectTagging. It wrote back the tags that it had read, and its commit compared only the content. A restored tag can make a lifecycle rule expire the object | `TestS3API/CopyDuringTagging` failed in its second round | The commit takes the inherited tags and headers from the current version. Comparing them and answering 503 was the alternative, but repeated tagging could then starve a long copy |
| A key without `read` could learn an object's ETag, size and time from the message of a failed conditional write or delete | `TestFailedConditionDisclosesNoProperty` failed | The message names only the client's value |
| A completion with the zero upload ID and an invalid part ETag succeeded on a key whose current version is a delete marker, which it took for its own earlier result | `TestDeleteMarkerIsNoCompletedUpload` failed | A delete marker is never that result |
| ListBuckets fetched whole bucket records, each with up to 1 MiB of lifecycle rules, in a response of at most 64 MiB. The gateway's cache of 16,384 buckets kept those rules too | Read, not reproduced | The listing has names and times, and the cache no configuration |
| The docs said that a default retention keeps every version and that a repeated completion always succeeds. The S3 page omitted the 7-day expiry of idle uploads | Read | Corrected |

## Fixed in a second pass

The review had left these open. The statements about S3 are from its user guide's pages on conditional writes, conditional deletes and Object Lock.

| Finding | Test | Fix |
|---|---|---|
| A tablet method that `rolesByTabletMethod` lacked was open to gateways | `TestAccessControl`, `TestEveryTabletMethodDeclaresRoles` | It is denied to all, and the table must equal the registered methods. Five methods of background work are closed to gateways. Roles at each registration would have spread the policy over five packages |
| Each read and write of a current version decoded all lifecycle rules of its bucket | `TestLifecycleRulesAreReadOncePerEpoch` | One cache per process, by bucket ID and configuration epoch, of at most 8 MiB of encoded rules. It serves only `x-amz-expiration`: the scan that deletes still reads the stored rules |
| Buckets per customer had no limit, and ListBuckets decoded the records of all customers | `TestBucketCountIsLimitedPerOwner`, `TestBucketListReadsOnlyRecordsOfOwner`, `TestStoredFixture` | A limit of 10,000, and an index by owner. The first request that finds no complete index builds it, so stored clusters and backups open under the same format number. A creation counts its owner's entries, which spares a counter that the build would have to keep exact |
| A key with `write` could set a `COMPLIANCE` retention until the year 9999 | `TestComplianceRetentionIsBounded` | At most 100 years, S3's stated maximum, plus a day for the client's clock. `GOVERNANCE` has no bound, since it can be bypassed. Longer stored periods stay in force |
| A conditional write or delete let a key without `read` confirm a guessed ETag, size or time | `TestOperationsNeedTheirRights` | Such a condition needs `read`, as an ETag condition does in S3. A condition of `*` does not, so a key that only writes can still avoid overwrites |
| Repeating a completion got `NoSuchUpload` once a newer version existed | `TestRepeatedCompletionFindsNoncurrentVersion` | It searches the key's newest 1,000 versions. An index by content ID would have cost a record per multipart object |
| `WriteCondition` also said which attributes a copy onto itself keeps | `TestS3API/CopyDuringTagging`; no behavior changed | They are `InheritedAttributes` |

The fastest of 300 lookups on a single-replica tablet in memory, in µs, over three alternating runs on a busy machine:

| Lifecycle rules | 0 | 10 | 1,000 |
|---|---|---|---|
| Decoded for each lookup | 8.3, 9.1, 13.5 | 15, 17, 27 | 474, 465, 504 |
| Cached | 8.7, 11.9, 13.4 | 9.0, 14, 13 | 19, 31, 28 |

## Not fixed

| Finding | Why it stays |
|---|---|
| A key with `write` can still lock a version for 100 years, or for less than the bucket's default | S3 allows both too, and narrows them with bucket policies, which are not implemented |
| Repeating a completion gets `NoSuchUpload` once its version is gone, as after an overwrite in an unversioned bucket | No record of the upload remains |
| A bucket that a binary without the index by owner creates or deletes after the index was built is listed wrongly | No such binary has been released |
