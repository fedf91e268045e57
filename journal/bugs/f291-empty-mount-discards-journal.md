# F291: a start on an empty mount point discarded the journal

- **Found by** a model-run test of the operator's tools.
- **Symptom.** After a power loss, 4 of 9 nodes started once before their `shards/` was mounted, and then with the intact disks. 29 of 40 acknowledged small objects returned 500 permanently.
- **Cause.** The replay took a missing shard file for a deleted one, and reset the journal, which held the only synced copy.
- **Fix.** For the records of an earlier process, a missing file is a failed replay, so the journal retains them as it does for a damaged file.
  They leave when a start finds the file, when the shard is deleted or its file is created again, or when all of their blocks have been punched.
  Reads and audits see a missing file as before, so a node whose directory was emptied starts and is repaired. A client's write cannot create the file.
  A sweep's listing includes such shards, so that it deletes the orphans among them. At first every listing of all tablets did, which caused [F307](f307-journaled-shards-permit-release.md).
- **Rejected.** A refusal to start would need a manual step after each replacement of a disk. Discarding the records in `EraseJournal` would lose them too, because every restart causes a sweep.
- **Cost.** Until the shard is rebuilt or its journaled blocks are freed, the node's sweeps fail, `status` warns and `gc --wait` exits with 1. Each retry reads the journal.
  A deletion now checkpoints the shard's records before it removes the file, so that a crash leaves none without a file. That syncs the file once more.
- **Limits.** The punched blocks are counted in memory, and again by the audit after a restart. A start before `journal/` is mounted is another case, which this does not change.
- **Tests.** `TestJournalSurvivesStartsOnAnEmptyMountPoint` and `TestRecordsOfAMissingFileLeaveTheJournal` failed before.
