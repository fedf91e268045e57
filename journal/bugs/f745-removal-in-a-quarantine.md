# F745: `node remove` took nodes that held a newer backup's objects

- **Found by** a model-run test of restores, `node_removal_in_quarantine_loses_newer_backup.py`.
- **How it showed.** After the restore of an older backup, five nodes were drained and removed. The objects that only a newer backup listed were then unreadable after its restore.
- **Cause.** A drain copies the rows that the restored metadata lists, and the removal counted a node with only quarantined files as empty.
- **Fix.** The root refuses to remove a storage node during a quarantine. A drain stays possible, because it deletes no quarantined file and protects the listed data from a failing disk.
- **Test.** `TestQuarantineKeepsStorageNodes`.
- **Cost.** `node remove --dead` is refused too, so the rebuild of such a node waits for the repair delay or a replaced disk. Nothing tells a dead disk from one that is off.
