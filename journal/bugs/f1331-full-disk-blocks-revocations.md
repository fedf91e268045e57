# F1331: one full disk blocked `credentials revoke` and `upgrade finalize`

- **Found by** a model-run test of the operator's tools, and confirmed on processes with a file system that another file had filled.
- **How it showed.** Both commands timed out with "has yet to store", and the level stayed inactive.
- **Cause.** Such a node stays up, and both wait until every node that is up has stored its protection record. The atomic replacement of that file needs a free block.
- **Fix.** On a full file system the node overwrites the file in place. It first extends it with spaces, so a failure to grow leaves the old record valid.
- **Rejected.** Not waiting for the node would let it write formats of a level that its directory does not show. A reserve file is missing on a disk that was full before the upgrade, and other writers can take its blocks.
- **Test.** `TestProtectionRecordIsStoredOnAFullDisk`.
- **Cost.** A power loss during that write can tear the file. The node then ignores it, and the root sends it again.
- **Second fix.** About 1 in 100 revocations still waited, because the record outgrew its last block. Every atomic write now appends 16 KiB of spaces, which no other writer can take and the former release ignores. The overwrite first deletes the temporary file of the failed write.
  That costs 16 KiB per node and change. The script that showed it, with 120 revocations, passes. [F1606](f1606-restrictions-outgrow-the-spare-bytes.md) has raised that size.
- **Open.** The commands still wait, and name the node, if the file system copies on write, after about 400 revocations on one full disk, or if the disk was full before the upgrade and the record outgrows its block. `f1331_record_outgrows_a_full_disk.py` shows the last.
  Succeeding would be wrong: after a restart that node accepts the certificate until the root reaches it.
