# F216: a repair waited for the slow target that it replaced

- **Found by** a model-run test of repair, with 3 s for each write and sync of one node.
- **Symptom.** Volumes without a shard on that node took over a minute to repair, although a spare node existed.
- **Cause.** Two calls of the leader waited 60 s for that node: the lease that creates the target's file, which precedes the [samples of its disk](f103-slow-disk-holds-all-workers.md), and the deletion of the replaced shard, which precedes the next build.
- **Fix.** A repair that has just begun replaces a target whose lease takes 4 s, and waits as before if no other node can take the slot. A step that drops pending shards waits 2 s for their deletion, and leaves the rest to the leader's background deletions.
  Not waiting at all was rejected, because the next attempt may need the space that the other targets free.
- **Cost.** On an overloaded cluster a repair can begin twice, before it has made progress. The second attempt is not checked, so it finishes.
- **Test.** `TestRepairDoesNotWaitForTheSlowTargetThatItReplaces` in `test/crash`.
