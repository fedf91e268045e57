# F785, F786: an import replaced a client's `null` version

**Found by** model-run tests of imports from MinIO, and a model-run review (`import_replaces_a_newer_write.py`, `import_deletes_null_version.py`).

**How it showed.** A client wrote a key to the source, and in the same second to the cluster. The import replaced the newer bytes (F785). It also deleted the target's own noncurrent `null` version in a bucket with versioning (F786). Both exited with 0.

**Cause.** An import must replace its earlier copy of a `null` version that the source has overwritten. Nothing told that copy from a client's write, so dates decided.

**Fix.** A version records `IsImported` (level 5), and the commit replaces no `null` version without it. A copy onto itself clears it.
The same mistake hid a client's version behind an older one if the source's clock was ahead. The plan now subtracts the offset of the two stores' `Date` headers.

**Rejected.** Comparing milliseconds still trusts two clocks, and loses a client's older write. An imported date has whole seconds, which would also identify the copies of earlier releases, but a client's write can inherit such a date from its predecessor.

**Tests.** `TestImportKeepsClientWrites`, `TestImportOfRandomHistories`, `TestImportReplacesOnlyAVersionThatIsRecordedAsImported`. `TestImportedVersionsKeepTheirIdentityAndOrder` now imports at level 5.

**Cost.** 4 bytes per imported version. A `null` version that was imported before level 5 is not replaced: the key is reported until that copy is deleted.

A repeated import also restored deleted keys: see [L22](l22-import-restores-deleted-versions.md).
