# F1440: an import missed the rest of a directory of SeaweedFS

- **Found by** reading that store's source for [F1423](f1423-import-trusts-the-end-of-a-listing.md), and confirmed with SeaweedFS 4.18.
- **Symptom.** A bucket without versioning has 1,100 keys and three empty subdirectories in `d/`, and the keys `e` and `f`. `import` copied 1,001 of 1,102 keys, and it and `--verify` exited with 0.
- **Cause.** The store reads max-keys + 2 entries of `d/`, which give 999 keys, and fills the page from the parent directory. Its continuation token is beyond `d/`. Nothing in the page shows the omission, and a bucket without versioning had no second listing.
- **Fix.** As with versioning, both kinds of listing are used. A key that ListObjectVersions has and the target lacks, or that only the target has, is listed by itself with ListObjectsV2.
- **Rejected.** A request with `start-after` at the end of each directory: it misses a directory of which no key was listed.
- **Tests.** `TestImportReadsListingsOfOtherStores`: "key that ListObjectsV2 skips within a page" fails without the fix, and "store without ListObjectVersions" covers the exception. With the real store, all 1,102 keys are copied and verified.
- **Cost.** Without versioning, a second listing of both buckets (two requests per 1,000 keys), and one request per key that only the target has.
- **The remainder.** A key that both listings omit, and a store or access key without ListObjectVersions. The listing by directories of [F1240](f1240-source-hides-keys.md) finds those, because an empty subdirectory is an entry of it. Its case is "key that every recursive listing skips".
