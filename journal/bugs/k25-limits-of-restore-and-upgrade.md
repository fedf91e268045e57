# K25: three limits of a restore and an upgrade

The models that built packing and the restore had listed them.

## A bucket that is deleted during a backup: fixed

**Symptom.** The restored cluster lacked the bucket, and kept its objects' space for ever.

**Cause.** The root is exported last, so the object tablets still had the versions, and no request could name them.

**Fix.** A restore turns the versions of a bucket that the root lacks into garbage. Only an empty bucket can be deleted, so each of them had been deleted. Their blocks stay until the quarantine is released.
Exporting the tablets again was rejected, because existing backups would keep the bug.

**Test.** `TestRestoreFreesBucketThatWasDeletedDuringTheBackup`.

## The scan of records format 1 blocked `gc`: fixed

**Cause.** A request interrupts a background pass, but the scan at its start, which follows an upgrade or a restore, did not look for one.

**Fix.** The scan stops at its next page, and resumes later. `gc --no-pack` thus no longer waits for it. A `gc` that packs still finishes it first, since the scan finds what is to be packed.

**Test.** `TestMemberScanStopsWhenInterruptedAndResumes`.

## The memory of a restore: fixed

**Cause.** A restore held an entry for each row and each extent that had been moved or deleted since the backup, for 8 tablets at once.

**Fix.** Those entries are in a temporary Pebble database, and the chosen copies are read back one volume at a time. It is created before the restore changes anything.
Seeking the extents in batches was rejected, because each batch would read all packed volumes again.

**Cost.** The command needs a temporary directory, which a killed one leaves behind, and up to 200 MB of buffers. Its memory still grows with the number of volumes and files, and with the gaps between a packed volume's rows.

**Test.** `TestRestoreMemoryIsIndependentOfTheMovedRows`.
