# F788, F799, F1052: `import --verify` gave wrong verdicts

**Found by** model-run tests with MinIO and mocks (`import_verify_accepts_other_current_version.py`, `import_verify_never_passes_with_aws_chunked.py`). F1052 was a lead from reading.

**How it showed.** It passed after the source had removed a key's latest version (F788), or a whole key (F1052). It never passed if the source returned `Content-Encoding: aws-chunked` (F799).

**Cause.** It used the import's plan, which only counts what the target has in addition. It compared a header that the gateway normalizes.

**Fix.** It requires equal histories of all keys in either bucket. Because a source's order is partly inferred, it also compares a HEAD without a version ID, and ListObjectsV2. The import fails a key whose latest version differs. Both use the gateway's function for the encoding.

**Rejected.** Accepting additional noncurrent versions, which the source may have expired: one may also have been deleted on purpose. Deleting them in the import: one wrong listing of the source would then lose data.

**Tests.** `TestImportVerificationFindsDifferences`, `TestImportKeepsAttributes`, and `TestImportOfRandomHistories`, which compares each verdict with a model.

**Cost.** Two more HEADs per key. Versions that the source has expired since their import must be deleted before `--verify` passes.
