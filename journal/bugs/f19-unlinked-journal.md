# F19: small writes were acknowledged from an unlinked journal file

**Found by** a model-run test of disk faults.

**Symptom.** `journal/*` was removed on running nodes. 100 later PUTs got 200, and all were unreadable after a power loss.

**Cause.** The journal kept its descriptors for the life of the process. Shard files had a check for that, and the journal had none.

**Fix.** Before each batch, the node checks that the journal's directory is still at its path, that the file's name still leads to the open
inode, and that the file is not truncated. If the file fails that, its records are checkpointed and it is created again. Without the directory,
writes sync their shard files, and the node logs a warning. Failing the disk was rejected, since nothing is wrong with its data.

**Cost.** Six system calls without I/O per batch, beside its sync. Records that are in a file when it is removed are unprotected until the
next batch or checkpoint, at most 20 s.

**Test.** `TestWriteAfterRemovalOfJournalIsDurable`, with a removed, truncated and replaced file, and a removed and renamed directory.

**The same mistake in shard files.** Their check read only the link count. A model-run reading found that, and `TestChangeAfterRenameOfShardFileSurvivesRestart` showed it: after a rename,
or a removal beside a hard link, writes and punches went to a file that a restart does not open. Both kinds of file now share one check, that the name still leads to the open inode.
It costs one more `statx` per operation on an open shard.
