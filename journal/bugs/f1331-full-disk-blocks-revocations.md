# F1331: one full disk blocked `credentials revoke` and `upgrade finalize`

- **Found by** a model-run test of the operator's tools, and confirmed on processes with a file system that another file had filled.
- **How it showed.** Both commands timed out with "has yet to store", and the level stayed inactive.
- **Cause.** Such a node stays up, and both wait until every node that is up has stored its protection record. The atomic replacement of that file needs a free block.
- **Fix.** On a full file system the node overwrites the file in place. It first extends it with spaces, so a failure to grow leaves the old record valid.
- **Rejected.** Not waiting for the node would let it write formats of a level that its directory does not show. A reserve file is missing on a disk that was full before the upgrade, and other writers can take its blocks.
- **Test.** `TestProtectionRecordIsStoredOnAFullDisk`.
- **Cost.** A power loss during that write can tear the file. The node then ignores it, and the root sends it again.
- **Open.** The commands still wait, and name the node, if the record outgrows its last block, or the file system copies on write. That is about 1 in 100 revocations with blocks of 4 KiB. `f1331_record_outgrows_a_full_disk.py` shows it.
