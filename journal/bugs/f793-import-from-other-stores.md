# F793, F795 to F798: imports that failed or misled with other stores

**Found by** model-run tests with MinIO, SeaweedFS, `rclone serve s3` and mocks (`imported_kms_object_fails_md5_checks.py`, `import_fails_on_noncurrent_null_version.py`, `import_stops_at_archived_objects.py`, `import_fails_on_a_store_without_tagging.py`, `import_fails_on_unicode_spaces_in_headers.py`).

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| F793 | Clients rejected intact bytes of an SSE-KMS object and its copies | It became AES256, whose ETag is a digest. CopyObject reused the ETag | It stays SSE-KMS. CopyObject hashes a source with SSE-KMS or `HasForeignETag` (level 5) |
| F795 | A noncurrent `null` version failed its key | SeaweedFS compares `If-Match` with the current version | Each response's ETag and version ID are compared instead |
| F796 | 100 archived objects ended every run | Permanent errors counted as an outage | Only transient ones count. Failures after the first 100 go to standard error |
| F797 | Every key of `rclone serve s3` failed | It ignores `?tagging`, and sends the object | A response with the object's ETag and length means no tags, unless the HEAD counted some |
| F798 | A header with U+202F got a signature error | minio-go collapses non-ASCII spaces when it signs | Requests to the cluster are signed with the gateway's canonical form |

**Rejected.** For F798, accepting minio-go's form in the gateway: one signature would cover different values. For F796, skipping an archived version to copy the later ones: it could never be inserted.

**Tests.** `TestImportKeepsAttributes`, `TestImportReadsListingsOfOtherStores`, `TestCopyReusesOnlyAnETagThatIsTheDigestOfItsBytes`. `TestImport` required AES256 for an SSE-KMS source, which was the bug, and now requires `aws:kms`.

**Cost.** A copy of an SSE-KMS object computes MD5. Objects that an earlier release imported from SSE-KMS keep AES256 until they are deleted and imported again; `--verify` names them.
