# F746, L7: a restore returned to the retired master key, and revived keys and customers

- **Found by** a model-run test of restores, `restore_silently_undoes_master_key_rotation.py`. The manual had admitted the lost revocations (L7).
- **How it showed.** After the restore of a backup from before a rotation, new objects were encrypted under the retired key, without a word. Deleting that key, as the manual says, lost them. Revoked keys and suspended customers worked again.
- **Cause.** The restore copied the root's tables of keys, customers and the ring. Only the failure domain and revoked certificates were stored outside the metadata.
- **Fix.** `storeChanges`, through which every such write passes, logs each change that ends some access. The map copies the log, and every node stores it in its protection record. The commands return once most storage nodes have it.
  A restore repeats the entries that its backup lacks, in the transaction that starts the cluster, and names them. It rotates the ring to the activated key, and is refused without that key. Its output also names what it cannot recover.
  It now also refuses seeds whose binary is below the level at which the nodes were finalized, and not only below that of the backup.
- **Options.**

  | Option | Why not |
  |---|---|
  | Only a notice | A revoked key works until someone reads it, and must remember which keys those were |
  | Rotate to the newest key of the administrator's file | That key may never have been activated, so the gateways may lack it. It only gets a notice |
  | A set of all revoked keys | Grows for ever on 4,000 nodes, and says nothing about reduced rights |
  | Grants in the log | Prefixes are parts of object keys, which storage nodes and monitors must not read. The key loses all rights instead |
  | Write the map in the transaction of the change | Ties package `access` to the map's store. The copy runs twice a second, and before each wait |

- **Tests.** `TestRestoreGivesNoAccessBack`, `TestRestrictionLogIsBoundedAndReportsItsGaps`, `TestLacksRightsOf`.
- **Cost.** Each such change rewrites one file of up to about 40 KiB on every node, and its command waits for that, about 0.2 s. With most storage nodes down, the change takes effect and the command fails.
  The log's table is written at level 4 too, where the former binary never reads it. The map and the nodes have it from level 5.
- **What remains.** Locks, quotas, the default encryption and billed traffic (F808) after the backup are lost with the metadata, which is beyond the tolerance. The output names them. `usage` itself does not yet say that its period has a gap.
