# F1244: an import never copied an empty or large `null` version of SeaweedFS

- **Found by** a model-run test of imports: `f1244_import_fails_on_null_versions_of_seaweedfs.py`.
- **Symptom.** Every import failed for the key, with `a read returns ETag ..., but the listing had ...`.
- **Cause.** For a `null` version, that store's ListObjectVersions has an ETag of the chunks. The fix of [F795](f793-import-from-other-stores.md) took the difference for an overwrite.
- **Fix.** Before the plan and the verification, a HEAD gives the ETag of a `null` version whose listing differs from its copy. It counts if the date and size are the listed ones. All later reads must match it.
- **Cost.** One HEAD per such version, in buckets with versioning.
- **Tests.** `TestImportReadsListingsOfOtherStores/null_version_that_is_listed_with_another_ETag`, and seeds 12 to 17 of `TestImportOfRandomHistories`.
