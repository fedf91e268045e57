# F731: late calls of a transfer revived a deleted bucket

**Found by** a model-run test of range transfers, `late_batch_revives_deleted_bucket.py`.

**Symptom.** A partition of some seconds left a `PrepareDestination` and an `ImportChunk` in TCP's send queues. They arrived after the bucket had been deleted. A gateway that had cached that bucket then returned deleted objects, and acknowledged PUTs that nobody else saw.

**Cause.** Only the marker and the last batch number refused late copies, and the deletion removed both. Both handlers commit without a request ID, so they had no deadline either.

**Fix.**
- The last batch number stays as a tombstone. A chunk exists only for a batch that has begun, and a deletion waits for open batches, so the number covers every chunk ever sent to that tablet. A preparation that finds it without a marker is refused.
- The dispatch refuses an attempt that arrives after its deadline, for every method but views, `ImportChunk` and `RestoreRecords`. Those two can be slow to arrive, and have complete fences of their own.

A late preparation can still create a marker in a tablet that never had a batch. That marker owns no key, and is collected.

**Rejected.**

| Option | Why not |
|---|---|
| The deadline alone | The whole scenario fits into 10 s, and a paused source gets a new deadline |
| A deadline on each transaction without a request ID | A handler that computes for over 10 s would never finish, and shared work would inherit one caller's deadline |
| The destination asks the root whether the batch is open | One more call while the keys have no owner |
| A token per marker | A new format, which would not protect level 4 |
| Collecting the tombstones | Safety would rest on a delay |

**Test.** `TestEveryMethodRefusesALateAttemptOrHasAReplay` sends a late attempt of every registered method. One that is not refused must be a view, or have a replay.

**Cost.** About 40 bytes, for good, in each tablet that had a batch of a deleted bucket. No format changes.
