# F1540: an import dropped a bucket-wide retention

**Found by** a model-run test of clients and imports, with versitygw 1.8.0 (`f1540_import_drops_bucket_wide_retention.py`).

**How it showed.** The source refused to delete a version under its default of COMPLIANCE for 30 days. `import` and `--verify` exited with 0, and the cluster deleted the copy.

**Cause.** That release stores the default with no version. It applies it to each deletion, for the period from when the rule was set, which no request returns. The importer saw a version without a retention.

**Fix.** If versitygw has a default retention, both commands fail each key with a version that has no retention, or a running one of a weaker mode. The versions are still copied. Once they have a retention in the source, the next import extends the copies' locks. The store is recognized by its `Server` header, or behind a proxy that replaces it, by a ULID as the version's ID. There a key with only a `null` version is not recognized.

**Rejected.** Giving the copy the default: its end would be a guess, and COMPLIANCE cannot be undone. Reporting in every store: in S3 a version that precedes the rule is unprotected, and its copy is exact. A deletion as a probe: the command never writes to the source.

**Test.** A scenario of `TestImportKeepsProtection`.

**Cost.** Two more requests per version of such a bucket. No read tells versitygw 1.8 from 1.11, where the report is needless.
