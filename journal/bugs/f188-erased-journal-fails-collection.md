# F188: an erased journal failed `gc --wait`

- **Found by** a model-run test of the fix of [F138](f138-shard-files-without-storage-role.md).
- **Symptom.** A node was drained, collected, and restarted without the storage role. Every `gc --wait` then failed, although the node held no bytes of any object.
- **Cause.** The node reported any journal file. An erasure keeps the file and its header.
- **Fix.** A journal file counts only if it cannot be read, or has a nonzero byte after its header. Valid records are no test, because a checkpoint invalidates them and leaves their bytes.
- **Cost.** Such a node reads up to 64 MiB when it starts.
- **Test.** `TestCollectionIgnoresOnlyAnErasedJournalOfANodeWithoutItsStorageRole` in `test/crash`.
