# F243: a restore gave new nodes the rack of removed ones, and retired parity that their real rack needed

- **Found by** a model-run test of restore.
- **Symptom.** After a backup at 12+3 came a split to 6+3. A host was removed, and added again empty, under the same names, in another rack. After the restore, 16 of 16 objects were unreadable without that rack, although `wait healthy` had succeeded.
- **Cause.** The backup lacks the removal, so the new nodes inherit the former rack of their names, and the real one is unconfirmed. Repair filled them, the volumes appeared rack tolerant at 12+3, and the parity of the split was retired.
- **Fix.** That of [F229](f229-restore-undoes-confirmation.md): retiring shards stay while a volume has a lower tolerance by the reported racks, and the cluster is not healthy until `node confirm`.
- **Cost.** The parity keeps its space meanwhile.
- **Test.** `TestRestoreKeepsSplitParityThatADisputedRackNeeds` failed before; it gets the unconfirmed rack from an undone confirmation. In the original case, all objects are now readable without the rack, before and after the confirmation.
