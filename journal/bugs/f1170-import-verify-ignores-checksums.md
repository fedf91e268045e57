# F1170: `import --verify` ignored checksums

- **Found by** a model-run review of the importer.
- **How it showed.** It exited with 0 although a copy lacked the source's additional checksum, or had another.
- **Cause.** Both checksums were read, and never compared.
- **Fix.** They must be equal, unless the source has none that a copy can keep. One function decides that for the import and for `--verify`.
- **Test.** `TestImportKeepsAttributes/additional_checksums`.
- **Cost.** The fourth release copied no checksums, so its copies of such versions now fail `--verify`.
