# F146: other operations also reinstated unread shards

- **Found by** a model-run test of the fix of F127.
- **Symptom.** A rack returned without one node, and another had overwritten files. The cluster was healthy, and the next rack's loss took 5 to 8 of 120 objects.
- **Cause.** Only the relocation to all original nodes forced a scrub. Any placement, also that of a repair or a drain, can choose a former node and reinstate its shard.
- **Fix.** The commit of every operation that replaces a current shard with a retiring one of the same role marks the volume as never scrubbed. It also discards a scrub in progress, which has read the copy.
- **Cost.** One scrub per such volume.
- **Test.** `TestShardThatADrainReinstatesIsScrubbedBeforeItsCopyRetires` in `statemachine`.
