# F1423: an import trusted `IsTruncated` false

- **Found by** a model-run test of the importer's fixes: `f1423_import_ends_at_a_full_page_of_seaweedfs.py`.
- **Symptom.** Of 1,100 keys in a SeaweedFS 4.18 bucket with two empty directories, 1,000 were copied. `import` and `--verify` exited with 0.
- **Cause.** The store reads max-keys + 2 entries of a directory, and sets `IsTruncated` only if one of them is left over. With three empty directories and a prefix that ends with a slash, it also ends with a page that is not full.
- **Fix.** Every page of a source passes through `confirmListingEnd`, which requests the entries after the last one, and marks the page as truncated if there are any. It does so for each last page of ListObjectsV2 that has entries, and each full one of ListObjectVersions. Repeated and earlier entries do not count, so a store that ignores `start-after` still works. Nor does a last page of keys that are newer than the command, or a client that writes ascending keys could keep the listing from ending.
- **Tests.** `TestImportReadsListingsOfOtherStores`: both cases "false end of ..." fail without the fix, and two more cover the exceptions. With the real store, the script and the case of the shorter page copy all 1,100 keys.
- **Cost.** One request per listing of ListObjectsV2, and one per full last page of versions. A page after a false end is read twice.
