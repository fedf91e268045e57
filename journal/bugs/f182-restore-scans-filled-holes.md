# F182: a restore decoded every block of a filled hole

- **Found by** a model-run test of the fixes of F144 and F164, which caused it.
- **Symptom.** 293 MiB of packed objects had been deleted, and the nodes were then copied without their holes. A restore took 102 s instead of 9.5 s, during which the cluster is down.
- **Cause.** Every restore now looks for rows in the allocated blocks that the backup does not list. It tried up to 12 decodes for each block of zeros.
- **Fix.** At a block that starts no row, the search asks the nodes which of the next 65,536 blocks have no checksum entry. It skips those that have none in data slot 0 and in its parities.
- **Rejected.** Reading those entries for every unlisted row would cost 4 seeks per MiB where no hole was filled.
- **Cost.** One more call between nodes, `storage.ListUnwritten`.
- **Test.** `TestSearchReadsOnlyTheChecksumsOfFilledHoles`.
