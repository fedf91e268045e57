# F310: unregistered rows stayed in the journal after the loss of a disk

- **Found by** a model-run test of the fix of [F291](f291-empty-mount-discards-journal.md), which caused it.
- **Symptom.** Killed nodes started with an emptied `shards/` while their journals held rows of refused PUTs, in shards without live rows.
  The cluster was healthy, but their sweeps kept failing, the refused bytes stayed in `journal/`, and `gc --wait` could exit with 1.
- **Cause.** A missing file has no blocks, which is what the audit expected, so nothing punched or rebuilt the shard.
- **Fix.** If an audit or a trim expects no blocks, the node reports those that its journal keeps, as blocks without checksums. The caller punches them like any unregistered row.
  The report for a shard with live rows is unchanged, and so is that of a read-only inspection, which a restore and a quarantined shard use.
- **Two related bugs** were found by reading, and confirmed by Go tests only.
  - If the check for the file failed, as with `EMFILE`, a client's write discarded the kept records. It is now refused unless the file opens.
  - A smaller replacement disk lowered the journal's size limit. The kept records then did not fit into the other file, so no shard's records could leave, and repairs of those shards failed.
    The limit of that copy now also follows the size of the loaded files.
- **Cost.** While it keeps records, a journal file can be larger than a small disk's reserve provides for, up to 64 MiB.
- **Tests.** `TestAuditPunchesJournaledBlocksOfShardWithoutLiveRows`, `TestClientWriteKeepsRecordsAfterFailedOpen` and `TestRepairProceedsAfterReserveShrinks` failed before.
