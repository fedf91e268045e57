# F13: late writes, the leader's side

## How it showed

In model-run tests of the S3 API, a gateway was partitioned for 22 s and answered 503. Its kernel delivered the abandoned calls afterwards. They replaced or
deleted objects that another gateway had acknowledged meanwhile, and lifted legal holds.

## Cause

A leader ran a call of any age within the deduplication horizon of 2 minutes.

## Fix

No bound on the time of a commit exists, since an appended entry commits after any outage. A bound on the order does. Each attempt carries a deadline of the router's cluster time plus 10 s,
and the driver's goroutine, which fixes the order of the log, checks it directly before the proposal. A stored outcome is looked up first, the refusal is not stored, and the router repeats the call with the same ID.

A suspended leader resumes with a time that is behind, and could accept a late attempt. That is harmless unless a later write precedes it. So every write with a deadline
confirms the leader's time, as only writes that store a time did before. The bound is then 10 s plus `MaxSkew`.

| Option | Why not |
|---|---|
| A deadline in the caller's wall time | One wrong clock would refuse all its writes |
| One deadline per request | It refuses writes during a slow failover |
| A check in the transaction only | The leader can be paused between the transaction and its proposal, and a PUT and a DELETE return a key to the version that its condition expects |
| A reset of abandoned connections | It covers neither relays nor a paused leader |

## Cost

Deletes now wait, like PUTs, while a server that has just started has no time. If the gateway shares the leader's machine, they also wait for one round of clock reads.
An attempt that needs over 10 s is repeated; the batches of a restore are exempt. The wire format is 3.

## Tests

`TestLateAttemptHasNoEffectAndFindsAStoredOutcome`, `TestDeadlineThatPassesAfterTheTransactionPreventsItsProposal` and `TestLateAttemptIsRepeatedOnlyWhileItsCallerWaits`.
