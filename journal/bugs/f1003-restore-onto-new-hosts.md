# F1003: a restore onto new metadata hosts missed the storage nodes that had joined after the backup

- **Found by** a model-run test of the operator's tools, `restore_onto_new_hosts_misses_later_nodes.py`.
- **How it showed.** After a rebalance onto 12 new nodes, all metadata hosts were replaced. The restore succeeded without those nodes, and the manual's next steps deleted intact objects.
- **Cause.** Such a node was found only by its announcements, which go to the seeds that its process read at its start.
- **Fix.** The restore also asks the storage nodes in the deployment directory, which `deploy` has just rewritten for the new hosts.
- **Options.** A storage node has no map, so it knows no other node to announce itself to.
- **Test.** `TestRestoreOntoANewHostFindsLaterNodes`.
- **Cost.** Up to 10 s more if a deployed node hangs.

## Without the deployment directory

With hand-written files, or another administrator's `admin.yaml`, nothing detected that later nodes were absent. Nor did anything if they were merely down.

- **Fix.** The storage nodes form a ring in the order of their random IDs, and each one's protection record lists the next 8. A restore treats those as announcements: it asks them, and counts the silent ones toward `--max-missing-nodes`.
  It thereby learns of every node, or of at least 8 that are absent. The lists follow from the current map alone, so it does not matter when or at which level a node has joined. A binary without level 5 ignores the field, so it needs no finalization.

| Option | Verdict |
|---|---|
| 8 successors in each record | Chosen. It compares identities, locates the nodes, and a join rewrites 9 records |
| A count of all joins in each record, less the backup's and the nodes that were found | The first fix. It depended on history, was wrong in both directions after a restore ([F1260, F1264](f1260-count-of-later-nodes.md)), missed joins below level 5, located nothing, and rewrote all records after a join |
| All addresses in each record | Each join rewrites the square of the node count |
| Refuse when no node has announced itself | It misses a partial restart |

- **Tests.** `TestRestoreOntoANewHostFindsLaterNodes` has no deployment directory, and `TestRestoreWithoutSuccessorsFindsLaterNodesInTheDeployment` has one. `TestJoinRewritesOnlyThePredecessorsRecords`.
- **A script without a verdict.** `second_restore_keeps_rows_lost.py` restores without 6 later nodes and without `--max-missing-nodes`, which the manual says is refused. It passes with that flag. `TestRowsOnLaterNodesSurviveReleaseAndReturnInSecondRestore` is its port.
- **Cost.** About 400 bytes in each storage node's record.
- **Limits.** Nodes that ran a release without level 5 until the loss have no successors, so only the deployment directory lists the later ones. A restore that goes ahead without a later node removes it from the ring until it returns.
