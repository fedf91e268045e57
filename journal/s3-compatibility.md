# S3 compatibility

## The cases of ceph/s3-tests

Of the 838 cases in `test_s3.py` of ceph/s3-tests at commit `5b39871`, 523 pass over HTTPS, 221 fail and 94 are skipped. The cluster needs the keys `testkey-1` and `testkey-2`.
The run had three processes, so `list_buckets_paginated`, which needs a customer without buckets, was repeated alone.

| Failing cases | Reason |
|---|---|
| 95 of ACLs, and `list_buckets_anonymous` | They set a public ACL or a grant. Accepting that would promise anonymous access |
| 83 of bucket policies and logging, `set_cors`, `get_object_torrent` | Not implemented |
| 15 of lifecycle rules | They need a day to last 10 seconds, transitions, or a filter with several conditions and no `And` |
| `bucket_list_unordered`, `bucket_listv2_unordered`, `bucket_get_location`, `delete_marker_nonversioned` and 3 of usage | Extensions and settings of Ceph |
| 5 of `get_part` | They expect 400 `InvalidPart` from a read of an absent part, which gets S3's 416 `InvalidPartNumber`, or an error for its missing SSE-C key |
| 4 of `copy_part_enc`, `sse_kms_no_key` | A completion needs no SSE-C key, and `aws:kms` no key ID |
| `bucket_list_prefix_unreadable` | `encoding-type=url` also encodes `Prefix`, which boto3 does not decode |
| `multipart_resend_first_finishes_last` | It lists a part number twice, and gets `InvalidPartOrder` |
| `delete_object_current_if_match` | It expects `If-Match` to hold on a delete marker |
| `post_object_upload_checksum` | Every form field needs a condition in the policy |
| `object_read_unreadable`, `object_set_get_unicode_metadata` | Keys and metadata are UTF-8, returned as they were sent |
| `object_raw_put_authenticated_expired`, `create_bucket_no_ownership_controls` | A negative expiry is a 400, and a new bucket is `BucketOwnerEnforced` |

## Time per operation

Milliseconds per request, one at a time, including the client: the median of three runs of
`go test ./test -run '^$' -bench Operations -benchtime 10x`. The client and 15 nodes shared 3 cores and one disk of a busy
AMD EPYC machine, with a warm page cache, so compare the figures only with each other. Performance has throughput.

| Operation | Sizes | Small | Large |
|---|---|---|---|
| PutObject, UploadPart | 4 KiB, 64 MiB | 10, 11 | 251, 263 |
| GetObject, HeadObject | 4 KiB, 64 MiB | 2.7, 1.6 | 114, 1.7 |
| CopyObject, UploadPartCopy | 4 KiB, 64 MiB | 12, 13 | 335, 308 |
| CopyObject onto itself, DeleteObject | 4 KiB, 64 MiB | 5.7, 4.4 | 5.8, 5.0 |
| PutObjectTagging, PutObjectRetention | 4 KiB, 64 MiB | 3.3, 4.6 | 5.2, 4.1 |
| CompleteMultipartUpload, GetObjectAttributes | 1 and 20 parts | 3.6, 2.7 | 4.9, 2.4 |
| ListParts, AbortMultipartUpload | 1 and 1,000 parts | 2.7, 3.1 | 21, 3.3 |
| ListObjectsV2, ListObjectVersions, ListMultipartUploads | 1 and 1,000 entries | 3.9, 3.4, 4.5 | 30, 37, 35 |
| DeleteObjects | 1 and 1,000 keys | 4.3 | 40 |
| ListBuckets | 40 and 1,040 buckets | 2.8 | 14 |
| CreateBucket and then DeleteBucket | | 39 | |
