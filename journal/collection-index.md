# What `gc --wait` waits for

## The problem

[F197](bugs/f197-overlapping-gc-returns-early.md) was seen in 6 of 129 commands, and in none of 931 since. So this work read every condition by which a request
selects garbage or ends its wait. Three compared things that have no common order.

| Condition | Fault | Test that failed before |
|---|---|---|
| Garbage is due if its time precedes the leader's | An earlier leader's time may be 5 s ahead without being corrected. Its last deletions escaped | `TestRequestedCollectionFreesGarbageWithALaterTime` |
| An untrimmed volume is awaited if it was created before the request | A running move can create its destination later, and fail. If a repair preceded the audit, nothing awaited that volume | `TestCollectionAwaitsTheTrimOfADestinationThatFollowsTheRequest` |
| Any volume with something to reclaim is awaited | That includes the work of later requests ([K22](bugs/k22-slow-gc-under-load.md)) | `TestCollectionAwaitsOnlyTheVolumesThatMayHoldItsGarbage`, from the expected failure of K22 |

Neither of the first two explains the 6 cases, which had one machine and no repair. The cause in F197's file remains the likeliest.

## The design

- A tablet commits each request as soon as its map has it. The Raft index of that record selects the garbage, since every record has the index of its last write.
  A later leader finds the same index, so later deletions keep their delay ([F35](bugs/f35-leader-change-skips-garbage-delay.md)).
- When the moves of a request end, all its remaining work is in the states of volumes. The volume index stores, for each volume, the latest such request at which it had nothing to reclaim.
  A command awaits the volumes whose value is below its own request. A new leader starts at 0, and so awaits everything.
- A shard that has missed a punch while its node was down keeps its volume from counting as reclaimed. So does a request that gave up its moves, because a later one clears the failure before its punches have run.

It costs one more commit per tablet and request. A deletion loses its delay if it commits between the request and the tablet's record. Before, that window ended 5 s after the request.

## Rejected without a trial

| Option | Why |
|---|---|
| A cutoff 5 s in the future | It rests on a bound of the clocks, and has no end under continuing deletions |
| Recording the request in the collector's loop | A request that waits for an earlier one would take the delay from all deletions in that time |
| Awaiting freed rows by their index | Each refresh of a volume would scan its whole freed list, and audits have no such record |

## Wrong guesses

A builder does not leave the bytes of a member that it has omitted: it assembles the row after all reads. A concurrent collector cannot hide a freed row from the index, because the mover takes the same mutex before it finishes.

## What remains

The command still needs a moment at which no tablet is deleting shard files, which a large wave can postpone.
