# F1077: an import and its verification missed deleted keys of SeaweedFS

- **Found by** a model-run test of the fix of [F1051](f787-import-trusts-listings.md): `import_and_verify_miss_deleted_keys_of_seaweedfs.py`.
- **Symptom.** Both exited with 0, without 20 deleted keys under `backup-old/`.
- **Cause.** SeaweedFS lists directory by directory, but compares the key marker by bytes. After a marker in `backup/` it skips `backup-old/`. The cross-check, ListObjectsV2, has no deleted keys.
- **Fix.** A skipped key shares a prefix with a marker, which continues with a slash or a lesser byte. A third pass lists each such prefix with a delimiter, and then the keys and directories that precede the marker. What the target lacks is copied and reported, as for F1051.
- **Rejected.** A walk of the whole bucket with a delimiter takes a request per directory, and its pages have markers too.
- **Cost.** One sequential request per directory, dash or dot of each page's last key, and one key per page in memory. Directories such as `backup-old/` are listed twice.
- **Limit.** The listing of a prefix can itself skip a deleted key if more than a page of entries in one directory begin with that key and a dash or dot.
- **Test.** `TestImportVerificationFindsDifferences`.
