# F264: a disk that was mounted late hid the shard files of a node without the storage role

- **Found by** a model-run test of the node commands.
- **Symptom.** The node started 3 s before its `shards/` was mounted. `gc --wait` succeeded and `status` had no warning, while 8 of 8 files held deleted bytes.
- **Cause.** `watchUnservedShards` ended at the first empty listing, and took a failed listing for an empty one.
- **Fix.** It lists the directories every second while the node runs. A failed listing keeps the last result, and at the start it counts as files.
- **Cost.** Two directory listings per second on each node without the storage role. A disk that is not mounted still looks empty.
- **Test.** `TestRebuiltShardsLeaveADiskThatIsMountedAfterAStartWithoutTheStorageRole` failed before.
