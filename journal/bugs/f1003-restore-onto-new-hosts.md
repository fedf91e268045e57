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

- **Fix.** The map counts the joins of storage nodes (level 5), and each node's protection record has that count. The highest count, less the backup's and the later nodes that were found, is the number of those that were not. They count toward `--max-missing-nodes`, like the backup's own.
- **Rejected.** Their addresses in each record would find them too, but grow with the cluster. Refusing when no node has announced itself misses a partial restart. A new version of the records at each join would rewrite them all ten times a second while a site starts.
- **Tests.** `TestRestoreOntoANewHostFindsLaterNodes` now first restores without that directory. `TestSeriesOfJoinsRewritesBoundedRecords`. `TestRowsOnLaterNodesSurviveReleaseAndReturnInSecondRestore` restored without 5 later nodes unawares, and must now accept them as missing.
- **Cost.** Joins rewrite the record of every node, at most 500 a second. A node that has joined and left since the backup counts as absent.
- **Limit.** Joins below level 5 are not counted. The count of a join reaches the nodes within 2 ms per node of the cluster.
