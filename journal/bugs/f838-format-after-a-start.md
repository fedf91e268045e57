# F838: `format` accepted a used disk after one refused start

- **Found by** a model-run test of disk replacements, `format_accepts_used_disk_after_a_start.py`.
- **Cause.** The refused start left `identity.json`, and `format` looked for unknown files only without that file.
- **Fix.** It also looks with the file, and expects only what a node writes before its admission.
- **Test.** `TestFormatRefusesAUsedDiskAfterAStart`.
- **Cost.** None.
