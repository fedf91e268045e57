# F274: a restore did not record a split while a node of an added host was down

- **Found by** a model-run test of the fix of [F257](f257-split-that-first-gave-host-tolerance.md).
- **Symptom.** Two hosts of 8 nodes have 12+3 in the backup. A host of 3 nodes joins, and the volumes are split to 6+3. One of its nodes is down in the restore, and returns.
  The cluster was healthy at 12+3, and every object was unreadable without either large host.
- **Cause.** The restore recorded the split only if the nodes of the backup, or the reached ones, allowed host tolerance at 6+3. The missing node is in neither set.
- **Fix.** A restore cannot know of such a node, so it records a split whose parity it has found even if the known hosts are too few for either profile. A split that they allow takes precedence.
  The record splits a volume only once some slots make it host tolerant.
- **Cost.** That of F257 now also applies to a cluster that gains the hosts only after the restore, and before the next wave. If those hosts give only the narrower profile rack tolerance, the volumes cannot be merged again.
- **Limits.** Those of F257. In particular, no parity is found if all of it is on the missing nodes.
- **Test.** `TestRestoreRepeatsASplitWhileANodeOfAnAddedHostIsDown` failed before.
