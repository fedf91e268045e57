# F293: two nodes with one name made every restore fail in its last step

- **Found by** a model-run test of the operator's tools.
- **Symptom.** A replaced storage node booted again, was refused, and kept running. Each `metadata restore` then failed after it had claimed the metadata servers, and said that another restore might be running.
- **Cause.** The last step registers every reached node, and refuses the second one with a name. The checks before the claim covered duplicate IDs, but not duplicate names.
- **Fix.** The command compares the names of the surveyed nodes before it changes anything, and reports both addresses. It does not choose between them, because either disk may hold shards that were written after the backup.
  A removed node does not count, since [F297](f297-restore-surveys-removed-node.md).
- **Cost.** The operator has to stop or rename one node. A stopped node that has announced itself may count toward `--max-missing-nodes`.
- **Test.** `TestRestoreRefusesDuplicateNamesBeforeItClaimsTheMetadataServers`, which failed before.
