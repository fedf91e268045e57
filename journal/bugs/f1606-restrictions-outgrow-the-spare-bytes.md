# F1606: revoked S3 keys used up the spare bytes of a full disk

- **Found by** a model-run test of the second fix of [F1331](f1331-full-disk-blocks-revocations.md).
- **Symptom.** After a `customer purge` of 300 keys, the first `credentials revoke` timed out beside a node without a free block.
- **Cause.** The 16 KiB of spaces in `protection.json` were sized for serial numbers. The file also holds the last 512 restrictions of access.
- **Fix.** The spaces also cover a full log of restrictions, with the longest subject and number in each entry.
- **Cost.** Each node writes 113 KiB of spaces per change of the record, instead of 16 KiB.
- **Test.** `TestSpareBytesHoldAFullRestrictionLogAndRevokedSerials`. The script passes.
