# F119: a restore missed moved rows whose zeros were holes

- **Found by** a model-run test of restore.
- **Symptom.** 6 of 15 nodes had been copied with `cp --sparse=always`. Audits, scrubs and reads passed. After a restore, all 48 packed objects with pages of zeros were unreadable.
- **Cause.** The search for moved rows took a file with a hole in a row for one without that row.
- **Fix.** It has the node verify the holes against their checksums, as an audit does. An administrator may therefore make that call.
- **Cost.** One call per file with a hole in a row, and per file without a block whose data slot 0 must be decoded.
- **Test.** `TestCopiesAreFoundInFilesThatStoreZerosAsHoles`, which failed before.
