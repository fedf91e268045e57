# F271: a new, empty storage node was refused after one slow listing

- **Found by** a model-run test of the fixes of [F254](f254-init-accepts-earlier-shards.md) and [F261](f261-hung-shard-directory-blocks-start.md), which together caused it. No release has it.
- **Symptom.** The first listing of `shards/` took over 3 s. The node was then refused, as one with the files of an earlier cluster, until it restarted.
- **Cause.** A listing that fails or times out counts as shard files. Only nodes without the storage role listed again.
- **Fix.** A storage node that reports shard files repeats the listing until one has a result. It does not continue after that, so a directory that is emptied under an open store still requires a restart.
- **Cost.** One more listing at the start of a node that has never joined and reports shard files.
- **Test.** `TestNewStorageNodeReportsNoShardsAfterASlowListing`, which failed before.
