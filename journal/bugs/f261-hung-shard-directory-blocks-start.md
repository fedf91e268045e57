# F261: a hung `shards/` kept a node without the storage role from starting

- **Found by** a model-run test of the first fix of [F254](f254-init-accepts-earlier-shards.md), which caused it. No release has it.
- **Symptom.** The storage role had been removed because that disk hung. The node then served none of its other roles, and ignored SIGTERM.
- **Cause.** It listed `shards/` before it opened its listener, without a timeout.
- **Fix.** The start waits at most 3 s for the listing. After that the node reports shard files until a listing has finished, so that `init` and a new cluster still refuse it.
- **Cost.** Such a start takes 3 s longer. While the disk hangs, `status` warns of shard files and `gc --wait` fails, also if the disk has none.
- **Test.** `TestNodeWithoutTheStorageRoleStartsAndStopsBesideAHungShardDirectory`, which failed before.
