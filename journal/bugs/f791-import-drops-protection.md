# F791, F792, L22: an import dropped protection

**Found by** model-run tests with MinIO and a mock (`import_drops_default_encryption.py`, `import_keeps_outdated_bucket_protection.py`). L22 was a documented limit.

**How it showed.** Writes after the move were plaintext (F791). Versioning and a default retention that the source raised after the first pass were neither copied nor reported (F792). Nor were a version's later locks copied, a retention that ended within a minute, or checksums (L22).

**Cause.** The import did not read the default encryption, and set the rest only if the target had none. `--verify` compared no setting.

**Fix.** Every pass raises the settings and the versions' locks to the source's, and fails if the target still protects less. `--verify` fails on any difference, except for more encryption. A short retention is extended to a minute. Checksums are copied, and so checked by the gateway.

**Rejected.** Lowering a protection, or copying later tags: either could undo a change that the cluster has acknowledged. `--verify` reports both. ACLs stay dropped, because the cluster has only private objects.

**Tests.** `TestImportKeepsProtection`, `TestImportKeepsAttributes`, `TestImportFromMinIO`.

**Cost.** The source's key must be able to read the encryption configuration. With Object Lock, a repeated import sends two to four requests per version, where it only listed.
