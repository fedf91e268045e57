# F270: a sweep deleted the only copy of a listed shard

- **Found by** a model-run test of quick restarts. The fix of [F34](f34-collection-leaves-deleted-bytes.md) caused it.
- **Symptom.** Storage nodes restarted without `identity.json`, or with each other's `shards/`, before the map listed them as down. Their sweeps deleted the files, and objects were lost for good.
- **Cause.** A file on another node than its record names counted as a redundant copy if the record and the cached map reported the original as healthy. Both lag behind a restart, and nothing asked the original's node.
- **Fix.** The tablet's leader asks that node whether it holds every live block of the shard, or, if none is live, whether it has the file. The call is addressed to the node ID, so a new identity at the same address cannot answer it.
  Nodes that have each other's files both deny, so both keep them.
- **Rejected.** A fresh map covers only the lost identity. A listing alone would accept a file that a later write has created on the wrong disk. Keeping all copies would undo the fix of F34.
- **Cost.** A sweep reads each record twice, and makes one call per copy. If the original's node does not answer, the sweep fails and is retried until it answers or is down. The copy of an incomplete original keeps its deleted bytes until a sweep after the repair.
- **Limit.** The check compares allocated blocks, as an audit does, and not contents.
- **Test.** `TestSweepKeepsCopyOfAShardThatItsListedNodeLacks`, which failed before. `TestSweepDeletesCopyOfAShardOnlyIfTheOriginalIsHealthy` covers the deletion.
