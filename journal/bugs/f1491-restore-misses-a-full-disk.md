# F1491: a restore counts a node without a free block as missing (open)

- **Found by** a model-run review, and confirmed on processes with a file system that another file had filled.
- **Symptom.** The restore succeeded, but named that running node as missing, and did not survey its shard files.
- **Cause.** Every node must store the restore's epoch, which keeps later restores from reusing volume numbers. The file `restore-epoch` needs a block, so the [rehearsal](f72-restore-with-failed-disk.md) of that write fails, as on a failed disk.
- **Open.** Such a node must not count towards the majority that has seen the epoch. The overwrite of [F1331](f1331-full-disk-blocks-revocations.md) does not apply: the file is absent before the first restore, has no checksum, and a torn one could read as a lower epoch.
- **Attempt.** In a prototype, a node without the metadata role ignored `ENOSPC` in both writes. The script passed, so the survey itself needs no block. It was not kept: `listMissingNodes` then counts the node for that majority, and `checkFenced` as one that refuses the former cluster's gateways, although it has stored nothing.
- **Left to try.** A reply that marks the node as surveyed but without an epoch. A former release's command would ignore the mark, so the request must ask for it. Creating the file at each start would allow an overwrite, but a directory without an identity file is refused if it has that file.
- **Test.** `test/openbugs/testdata/restore/f1491_restore_misses_a_full_disk.py`, an expected failure.
