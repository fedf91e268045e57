# F787, F789, F794, F1050, F1051: an import trusted the source's listing

**Found by** model-run tests with SeaweedFS 4.18, versitygw 1.12 and mocks (`import_makes_older_version_current.py`, `import_takes_an_error_for_the_end_of_a_listing.py`, `import_refuses_listing_order_of_other_stores.py`). F1050 was a lead from reading, and F1051 came from a model-run import of 2,300 versions from SeaweedFS.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| F787 | An old version or marker became current | The order of the document was taken for that of the history | `IsLatest` decides. Markers and the `null` version are positioned by date |
| F789 | Exit code 0 with 10 of 30 keys | minio-go decodes an `<Error>` with status 200 as an empty last page | The importer decodes all documents itself, checks their root and the next marker, and retries |
| F794 | The import ended at `db.json` after `db/full` | The merge needed two ascending listings | Only the cluster's must ascend. Its skipped keys wait in a map |
| F1050 | A key lacked its older versions, for ever | The version in `version-id-marker` was deleted between two pages, and the store skipped the rest of the key | A key at a page boundary is listed again by itself, until it fits a page or two listings agree |
| F1051 | Exit code 0, also of `--verify`, without 27 of 2,340 versions | After a marker in `m3/`, SeaweedFS skips `m3-1` and `m3.1` in ListObjectVersions | A second pass merges both ListObjectsV2. A key that only it or the target has is listed by itself, copied, and reported |

**Rejected.** Sorting all versions by date: S3 dates a version by the start of its upload. One listing of the target per key: a thousand times the requests.
Exit code 0 after F1051's keys are copied: a deleted key in the same gap is in neither listing. If a gap holds only deleted keys, nothing reveals it.

**Wrong guesses.** The first fix required exactly one `IsLatest`, and passed with the mocks. The real SeaweedFS also sets it for a `null` version from before the versioning. Its ListObjectsV2 also shows that version behind a delete marker, which the first second pass reported as an omission.

**Tests.** `TestImportReadsListingsOfOtherStores`, `TestImportVerificationFindsDifferences`, `TestImportOfRandomHistories`, `TestImportFromMinIO`.

**Cost.** A versioned bucket is listed twice, with one more request per page and per key that only the target has. Such keys stay in memory. A marker and a version with equal dates keep the listed order, unless one is the latest.
