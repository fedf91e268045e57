# F274: a restore did not record a split while a node of an added host was down

- **Found by** a model-run test of the fix of [F257](f257-split-that-first-gave-host-tolerance.md).
- **Symptom.** Two hosts of 8 nodes have 12+3 in the backup. A host of 3 nodes joins, and the volumes are split to 6+3. One of its nodes is down in the restore, and returns.
  The cluster was healthy at 12+3, and every object was unreadable without either large host.
- **Cause.** The restore recorded the split only if the nodes of the backup, or the reached ones, allowed host tolerance at 6+3. The missing node is in neither set.
- **Test.** `TestRestoreRepeatsASplitWhileANodeOfAnAddedHostIsDown` is expected to fail.
