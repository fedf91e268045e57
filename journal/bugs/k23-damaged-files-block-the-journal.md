# K23: a damaged file blocked the journal, or the node's start

**Found by** the model that built the [journal](../small-writes.md#price), which listed both as its price.

## A damaged shard file

**Symptom.** Punches, audits and deletions of all other shards with a record in the same journal file were refused until the damaged shard was deleted. Its further writes were acknowledged, and blocked the second file too.

**Cause.** A journal file was reset only once all of its records were durable in their shards.

**Fix.** The records of a shard whose replay fails are copied to the other journal file, and the first is reset. That shard's later writes sync its own file, so they fail if it does.
Dropping the records was rejected: a full disk or a transient error on four nodes would then lose acknowledged writes.

## A damaged journal file

**Symptom.** One unreadable sector kept the node from starting, so the whole node had to be rebuilt. On a running node, an unwritable header blocked punches without end.

**Cause.** Any device error in the journal counted as a failure of the disk.

**Fix.** If the disk passes its check, the node reads the file again, replays every batch that it can read, also behind a gap, and replaces the file. The check is repeated for each part that it gives up.
If the check fails, nothing is discarded, and the node does not start.

## Cost

- A journal file can reach twice its size while it holds records of damaged shards. If that does not suffice, it is blocked as before.
- A sweep of that node still fails, and names the shard, until the shard is replaced, because its records may hold deleted bytes.
- The blocks of an unreadable record are lost on this node. The audit after the start finds absent blocks; a read or a scrub finds torn ones.

## Tests

`TestDamagedShardKeepsItsRecordsAndBlocksNoOtherShard`, `TestDamagedJournalFileCostsOnlyItsUnreadableRecords` and `TestUnwritableJournalFileBlocksNoPunch` fail without the fix.
`TestMoveOfRecordsSurvivesFaultAtEveryCall` and `TestFailureOfTheWholeDiskDiscardsNoRecord` guard against a loss. All inject their errors; no real device failed.
`TestDamagedShardDoesNotMakeOtherJournaledShardsCorrupt` required the refusal of the other shard's punch, and now requires its success.
