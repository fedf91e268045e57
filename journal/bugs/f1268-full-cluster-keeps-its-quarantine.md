# F1268: a full cluster could not release its quarantine

- **Found by** a model-run test of the operator's tools.
- **How it showed.** After a backup, a rebalance and further writes, a restore left every object readable. The release was refused for good, and the cluster refused all writes.
- **Cause.** The release needed a complete scrub ([F144](f144-restore-trusts-filled-holes.md)), that scrub the rebuild of the backup's layout, and the rebuild the space that only the release frees.
  The partial scrub of such a volume omitted the moved shards, although they served its reads.
- **Fix.** A partial scrub substitutes a healthy retiring shard for an unhealthy one of the same role. The release accepts a volume whose partial scrub has verified enough healthy shards to decode every row, which is the evidence that F144 needs.
- **Rejected.** Accepting every partial scrub would trust moved shards that nothing has read.
- **Tests.** `TestReleaseNeedsNoSpaceForTheLayoutOfTheBackup`, `TestPartialScrubVerifiesTheMovedShardsThatServeReads`.
- **Cost.** A partial scrub reads those shards too. A count in the summary, which a leader without level 5 omits, so that the release is refused as before.
