# F1422: a listed key without versions counted as copied

- **Found by** a model-run test of the importer's fixes: `f1422_import_skips_a_listed_key_of_seaweedfs.py`.
- **Symptom.** A SeaweedFS 4.18 bucket gets `report`, then `report/appendix`, then versioning. `import` and `--verify` exit with 0, but only the source serves `report`.
- **Cause.** The store turns the object into a directory. Its ListObjectsV2 has `report/`, and its ListObjectVersions neither name. The second pass listed that key by itself, found no version in either store, and took the two empty histories for equal. The search of the gaps at markers did the same.
- **Fix.** `fetchPair`, which both use, fails the key if the source has no version of it. The key is not copied, because the store lists no version, and not its real name.
- **Test.** `TestImportReadsListingsOfOtherStores`, "listed key without versions", fails without the fix. With the real store, directory keys, deleted keys and permanently deleted keys cause no such failure.
- **Cost.** A key that a client deletes permanently between the two requests fails that run, as one that is deleted before its read already does.
