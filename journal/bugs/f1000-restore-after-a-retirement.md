# F1000: no backup could be restored after half of its storage nodes had been retired

- **Found by** a model-run test of the operator's tools, `restore_is_refused_after_cohort_retirement.py`.
- **How it showed.** After the retirement of a cohort with 15 of 30 nodes, the restore failed with "a restore needs a majority", although every byte was on a running node. No flag helped.
- **Cause.** The majority, which shows the epoch of every earlier restore, was counted among all nodes of the backup. Removed nodes can never answer.
- **Fix.** Nodes whose certificates a reached node knows as revoked are left out of that count. They still count for `--max-missing-nodes`, because a revocation does not show that a node was drained. The new epoch also exceeds that of every protection record, which later nodes have too.
- **Test.** `TestRemovedNodesDoNotCountForTheMajority`.
- **Cost.** None.
