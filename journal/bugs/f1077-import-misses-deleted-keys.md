# F1077: an import and its verification missed deleted keys of SeaweedFS

- **Found by** a model-run test of the fix of [F1051](f787-import-trusts-listings.md): `import_and_verify_miss_deleted_keys_of_seaweedfs.py`.
- **Symptom.** Both exited with 0, without 20 deleted keys under `backup-old/`.
- **Cause.** SeaweedFS lists directory by directory, but compares the key marker by bytes. After a marker in `backup/` it skips `backup-old/`. The cross-check, ListObjectsV2, has no deleted keys.
- **Fix.** A skipped key shares a prefix with a marker, which continues with a slash or a lesser byte. A third pass lists each such prefix with a delimiter, and then the keys and directories that precede the marker. What the target lacks is copied and reported, as for F1051.
- **Rejected.** A walk of the whole bucket with a delimiter takes a request per directory, and its pages have markers too.
- **Cost.** One sequential request per directory, dash or dot of each page's last key, and one key per page in memory. Directories such as `backup-old/` are listed twice.
- **Test.** `TestImportVerificationFindsDifferences`.

## Keys behind a page of their own extensions

SeaweedFS keeps the versions of `K` in the directory `K.versions`, which follows `K-1` and `K.1`. With a page of those, even the prefix `K` omits `K`, or its older versions. That was first a limit by reasoning, for deleted keys. With SeaweedFS 4.18 and 1,100 such neighbours, an import also left out live keys, and with 998 the oldest versions: 22 versions of 5 keys.

- **Fix.** If the prefix `K` does not show all of `K` in one page, the prefix `K.versions` is listed too, which SeaweedFS answers with the versions of `K`, and other stores with none. The markers of the third pass's own pages now get their gaps too. The same import then copied all versions.
- **What failed.** A HEAD of a deleted key has no `x-amz-delete-marker`. The delimiter `-`, a larger `max-keys` and every key marker skip `K` as well.
- **Cost.** One more request per key at a page boundary, or that the listing omits, and per gap with several pages. It relies on that store's layout.
- **Test.** `TestImportVerificationFindsDifferences/key_behind_a_page_of_keys_that_begin_with_it`.
