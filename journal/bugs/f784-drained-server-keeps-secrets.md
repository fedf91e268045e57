# F784: a drained server kept S3 secrets in plaintext

- **Found by** a model-run test of access keys, on an upgraded cluster that got its first master key.
- **Symptom.** The root's members erased the plaintext, but a server that had just been drained kept it in its files.
- **Cause.** The request to erase is a record of the root, which that server no longer had. Deleting a replica writes a tombstone, and an idle Pebble compacts nothing.
- **Fix.** A host without the root's replica compacts that range after the deletion, and once after each start. That also covers servers that left the root under an earlier release.
- **Rejected.** Compacting after the deletion of any replica: only the root has secrets, and a rebalance deletes hundreds.
- **Cost.** One flush per start. A server that stops within a pass of its maintenance after the deletion erases at its next start.
- **Test.** `TestDeletedReplicaOfTheRootIsErased`. Its first version flushed the deletion, and passed without the fix: Pebble then drops the values by itself.
