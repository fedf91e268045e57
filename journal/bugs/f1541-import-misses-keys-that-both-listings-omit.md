# F1541: an import missed the keys that both listings of SeaweedFS omit

**Found by** a model-run test of clients and imports, with SeaweedFS 4.18 (`f1541_import_misses_keys_that_both_listings_omit.py`).

**How it showed.** `import` and `--verify` exited with 0 without 201 of 2,201 keys of an unversioned bucket.

**Cause.** ListObjectsV2 skipped the rest of `backup-old/` after its empty subdirectories (F1440). ListObjectVersions, on which that fix relied, skipped the whole directory after a marker in `backup/` (F1077).

**Fix.** The walk of single directories that was added for F1240 finds these keys. With it the script copies all 2,201.

**Test.** The scenario "key that every recursive listing skips" of `TestImportFindsKeysThatRecursiveListingsHide`.

**Cost.** None beyond that of the walk.
