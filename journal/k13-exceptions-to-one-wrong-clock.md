# K13: exceptions to "one wrong clock"

A model-run review of the [cluster time](cluster-time.md#what-remains) listed three. Two are fixed.

## A gateway that resumes: fixed

After a suspension its time is behind until a tablet answers, so it accepted expired signatures, URLs and policies for up to a second. Nothing on that machine shows the suspension.

Every request calls a tablet, and the answer corrects the time. The gateway now checks the expiry again, as of the corrected time of the authentication: before each attempt of a call, and after a read during which the time has
stepped forward. The first attempt of a write is [late](f13-late-writes-leader.md), so it has no effect either, unless the suspension was under 10 s. Answers to quorum reads now carry the time too.
The request gets 503, and its repetition 403. Failing every request that spans a step was rejected, because correcting the cluster's clocks would then fail valid ones.

Tests: `TestResumedGatewayServesNoExpiredURL` and `TestReadIsCheckedAgainIfItsAnswerShowsThatTheTimeWasBehind`. No real machine was suspended.

The key cache had the same mistake, as a model-run reading of that fix found: its age was monotonic, so a key that had been revoked during the suspension worked until the next poll, or for a minute without the root.
A forward step of the time now makes the cache stale, and the second check also reads the request's key again. So a gateway that resumes while it cannot reach the root answers 503 at once.
`TestKeysFromBeforeASuspensionAreNotUsed` and `TestResumedGatewayServesNoRevokedKey` show the two halves.

## Most voters on one machine: fixed from 3 machines on

A round ended once a majority of the voters agreed, even if they shared a clock. The map now has each node's machine. If other machines confirm no more than half of a quorum's readings, the server reads
one node on each of up to 5 further machines, and takes the time on which two machines agree. `TestWitnessesOutvoteAMachineWithMostVoters` shows it with simulated machine IDs; it has not run on separate machines.

In such a cluster, writes that need a round wait while no other machine answers, until those nodes count as down. A server that starts waits up to 2 s for the map.
Without one it takes its voters' time until the next round, because a restore needs a time before there is a root.

## Open

| Exception | State |
|---|---|
| The nodes that are up span under 3 machines | The machine with more voters decides. Two clocks that differ look the same whichever is wrong. The earlier time cannot break the tie, because a suspension of one machine looks like a step of the other. Refusing would let any gateway's clock stop all writes. `TestWrongClockOfAMachineWithMostVotersIsOutvoted` is expected to fail |
| A leader is suspended for under 5 s | Its time is early by that much for up to 2 s. That is within the 5 s by which right clocks may differ, so no caller's clock can show it |

Commit 5400610 covers servers without a map and suspensions under 5 s. It was undone while the failures of another change were traced, and no failure is attributed to it.
