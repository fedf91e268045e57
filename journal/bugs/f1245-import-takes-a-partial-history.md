# F1245, F1246, F1340, F1343, F1344: an import took a part of SeaweedFS's listing for the whole

**Found by** a model-run test of the fix of [F1077](f1077-import-misses-deleted-keys.md) (`f1245_import_misses_older_versions_of_seaweedfs.py`, `f1246_import_revives_deleted_key_of_seaweedfs.py`). F1340 came from reading that store's source. F1343 and F1344 came from random keys in SeaweedFS 4.18, listed in pages of 1 to 11 entries.

| Bug | How it showed, with exit code 0 | Cause | Fix |
|---|---|---|---|
| F1245 | `backup.log` lacked most of its versions | The store fills a page directory by directory, and then sorts it by bytes. So a page can end within a key that is not its last | A page gives no history of a key in a gap of its marker. That key is listed by itself before its first write |
| F1246 | A deleted key was live again | The same: the page had only its `null` version | The same |
| F1344 | A live key was missing | The gaps were searched only for deleted keys, because ListObjectsV2 was trusted for the others. It skips some too | Each gap is listed in both buckets, and every key that the target lacks is visited |
| F1340 | `--prefix app.` copied `app` without its `null` version | The store matches the prefix with `app.versions` | Keys without the prefix are ignored |
| F1343 | Without versioning, `--prefix backup` omitted `backup2/` | After a token in `backup/`, the store takes the prefix for `backup/` | If all listed keys are in that directory, one request with a delimiter looks for others, and the command fails if it finds one |

**The rule.** A later page has every entry after the marker. An entry is thus lost only if it precedes the marker by bytes, but follows it in the store's walk. The gaps are exactly those keys. The first fix used them to find missing keys, but not to distrust the listed ones.

**Rejected.** Repairing a partial history in the third pass: older versions cannot be inserted. Listing every key by itself: a request per key, each of which scans a directory of that store.

**Tests.** Seeds 12 to 17 of `TestImportOfRandomHistories`, whose source now collects, sorts and continues its pages as SeaweedFS does. `TestImportReadsListingsOfOtherStores` and `TestImportVerificationFindsDifferences` have a case for each bug. With the real store and pages of 2 to 11 entries, 8 of 8 random buckets differed before (7 by F1244, among others), 2 of 20 before the fix of F1344, and 0 of 25 after it.

**Cost.** Up to two requests per key that shares a page with the marker of its gap, and one listing of the target per gap.
