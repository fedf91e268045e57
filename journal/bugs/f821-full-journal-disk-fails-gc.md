# F821: a full journal disk failed `gc --wait` and `convert --wait`

- **Found by** a model-run test of full disks, `full_journal_disk_fails_gc.py`.
- **Symptom.** Another program filled the journal disk before a node had written its journal files. Every sweep of that node then failed, although no deleted byte remained.
- **Cause.** A checkpoint wrote a header to each file whose last write had failed, also to one that had never had a header. That needs a block.
- **Fix.** A file without a header has no batch, so a checkpoint only syncs its directory. The next append writes the header.
- **Test.** `TestJournalFileWithoutHeaderIsErasedOnAFullDisk`.
- **Cost.** None.
