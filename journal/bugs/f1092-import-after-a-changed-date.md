# F1092: an import never succeeded again once SeaweedFS had changed a version's lock

- **Found by** a model-run test of imports, `import_fails_after_seaweedfs_extends_a_lock.py`.
- **How it showed.** Every later import failed for that key, so neither the lock nor its later versions arrived. A COMPLIANCE retention kept the copy from being deleted.
- **Cause.** SeaweedFS 4.18 sets `LastModified` when a lock changes, and the date was part of a version's identity. The new date also moved the version ahead of a later delete marker, because markers were always positioned by date.
- **Fix.** A version with an ID keeps the date of its copy if the source's is later, in the plan and in `--verify`. Markers keep their listed position once a page has had a marker after a version, which versitygw never sends.
- **Rejected.** Ignoring the date of a `null` version too: there it can be the only sign of an overwrite, and SeaweedFS does not advance it. Learning the order from pages of one entry: a request per version.
- **Test.** `TestImportReadsListingsOfOtherStores/date_that_a_change_of_the_lock_has_advanced`.
- **Cost.** `--verify` accepts a copy whose date is earlier than the source's.
- **Limit.** Until a page has shown that order, a listing of two markers and then a version with a later date equals one of versitygw. The version then follows the noncurrent marker. The current version is right either way.
