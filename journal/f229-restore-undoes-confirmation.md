# F229: a restore undoes a later `node confirm` (open)

- **Found by** a model-run test of changes of the topology between a backup and its restore.
- **Symptom.** The node has the rack of the backup again, so new rows can have 4 chunks in its real rack. `status` warns and names the command, but `wait healthy` succeeds.
- **Cause.** Only the root records a confirmation. The restore sees a backup with rack A and a node that is configured with rack B.
  It sees exactly that, too, if B is a mistake that nobody has confirmed. The real rack is B in the first case, and A in the second.

These options were weighed, and none was built:

| Option | Why not |
|---|---|
| Confirm during the restore | In the second case it causes the same loss, relocates existing shards by a false rack, and removes the warning |
| Narrow the policy as if confirmed | Placement still uses rack A, and may put 3 more chunks of a stripe in rack B |
| Refuse the restore | A wrong label would block the recovery, and it could not be confirmed without a root |

A fix needs the confirmed labels on the node's disk, which is a change of format, or a placement that satisfies both racks of every unconfirmed node.

**Remedy.** Repeat `node confirm` before clients write. It narrows the policy again.

**Test.** `TestWritesAfterARestoreSurviveARackThatWasConfirmedSinceTheBackup` is expected to fail.
