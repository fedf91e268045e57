# F802: with journals on flash, a replaced disk vanished from the failure counts

- **Found by** a model-run test of the manual's disk replacement.
- **Symptom.** A cohort counted 3 failures until the disks were replaced, and then 0, so its advice was too optimistic. A disk that was replaced within the repair delay was never counted.
- **Cause.** The superblock of the journal gives the new disk the former node ID, and the record took a returning ID for a returning disk.
- **Fix.** `format` gives an empty shard disk of a node that keeps its ID a random `ShardDiskID`. From level 5 on the map has it, and the cohort counts a failure for each change, unless the node had been drained with a working disk.

| Option | Why not |
|---|---|
| A new node ID | `format` would have to empty the journal, which the former disk needs if it returns |
| Never withdraw the failure of a disk | One failed SSD would count for all disks of its host, and an early replacement not at all |

- **Cost.** A field in `identity.json` and in the node's record, and about 10 bytes per node in the cohort's record.
- **Limit.** A disk that an earlier binary has formatted is not counted.
- **Tests.** `TestEmptyDiskOfANodeThatKeepsItsIDCountsOnce`, `TestOnlyAnEmptyShardDiskGetsANewDiskID`. The script passes.

**Without the fix.** `TestEmptyDiskOfANodeThatKeepsItsIDCountsOnce` fails if the record counts nothing, and `TestOnlyAnEmptyShardDiskGetsANewDiskID` if `format` sets no ID. Neither reaches the observer's call, so `TestReplacedDiskBesideAJournalOnFlashCountsAsAFailure` was added. It runs real processes, and fails without that call.
