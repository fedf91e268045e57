# F1003: a restore onto new metadata hosts missed the storage nodes that had joined after the backup

- **Found by** a model-run test of the operator's tools, `restore_onto_new_hosts_misses_later_nodes.py`.
- **How it showed.** After a rebalance onto 12 new nodes, all metadata hosts were replaced. The restore succeeded without those nodes, and the manual's next steps deleted intact objects.
- **Cause.** Such a node was found only by its announcements, which go to the seeds that its process read at its start.
- **Fix.** The restore also asks the storage nodes in the deployment directory, which `deploy` has just rewritten for the new hosts.
- **Options.** A storage node has no map, so it knows no other node to announce itself to. A count of the nodes in each protection record would detect every miss, but would rewrite that file on all nodes at each join.
- **Test.** `TestRestoreOntoANewHostFindsLaterNodes`.
- **Cost.** Up to 10 s more if a deployed node hangs.
- **What remains.** With hand-written files, or another administrator's `admin.yaml`, the storage nodes must be restarted with the new seeds, as the manual now says. Nothing detects an omission.
