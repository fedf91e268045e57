# F837: key files with a byte order mark were refused as damaged

- **Found by** a model-run test of input files: `key_files_with_byte_order_mark_are_refused.py`.
- **Symptom.** `master.key` and PEM files that a Windows editor had saved were refused with another cause. A rotation skipped such a file.
- **Cause.** Their readers took the bytes as they were.
- **Fix.** One function decodes them all: master keys, authorities, credentials, S3 certificates, the dashboard's token, CA files and a backup's manifest.
- **Cost.** None.
- **Test.** `TestKeyFilesAreReadAsWindowsEditorsSaveThem`.
