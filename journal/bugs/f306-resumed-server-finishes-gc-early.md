# F306: a resumed server finished `gc --wait` without the latest deletions

- **Found by** a model-run test of the fix of [F295](f295-lifecycle-stores-stale-time.md).
- **Symptom.** A metadata server resumed from a suspension of 10 s, and won an election while 3 others were paused. `gc --wait` exited with 0, and 14 shard files still held a deleted object.
- **Cause.** The leader took the request's cutoff from its unconfirmed time, which preceded the deletion.
- **Fix.** Each attempt to serve a request, and its passes of moves, start from `Leader.GetConfirmedTime`. Background collections still use the unconfirmed time, because a lag only postpones them.
- **Cost.** One round of clock reads and one quorum read for each such attempt.
- **Test.** `TestRequestedCollectionCorrectsASuspendedClockFirst` failed before. It does not cover the moves.
