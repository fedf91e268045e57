# F1600: an import dropped the locks of a bucket without versioning

**Found by** a model-run test of the fix of F1540, with versitygw 1.8.0 without `--versioning-dir`.

**How it showed.** The source refused to delete an object under a COMPLIANCE retention. `import` and `--verify` exited with 0, and the cluster deleted the copy.

**Cause.** The importer read the Object Lock configuration only of a versioned bucket, because S3 has no other. versitygw has.

**Fix.** It is read for every bucket. The copy of a bucket with Object Lock gets versioning, which the cluster requires for it, and `--verify` expects that. A refusal of the read by an unversioned source is ignored, unless its `Server` header names versitygw, so the keys that sufficed still do.

**Test.** The scenario "Object Lock without versioning" of `TestImportKeepsProtection`.

**Cost.** One more request for each read of a bucket's settings. The copy keeps the versions that clients later overwrite.
