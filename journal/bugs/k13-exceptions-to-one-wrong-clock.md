# K13: exceptions to "one wrong clock"

A model-run review of the [cluster time](../cluster-time.md#what-remains) listed three. Only a part of one remains.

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

## A server without a map: fixed

It took its voters' time, because a restore needs a time before there is a root. It now asks its seeds, its stored witnesses of the root and up to 64 announced nodes for their machines, and
goes on as with a map. That adds up to 3 s to such a round while one of them is silent. Test: `TestServerWithoutAMapFindsOtherMachines`.

A server that had started before the other machines kept its wrong time until its next round, even for a caller that was a year behind it. A caller on another machine that is over 5 s behind now causes a round.

## A suspension of under 5 s: fixed

The limit for the agreement of two clocks also served to detect a suspension. That now has its own, 100 ms: for the leader's check of a caller, a gateway's steps in both directions, and the second check of a request.

A time that a leader commits without a round is at most 100 ms before the sender's reading, which is right if the leader's is the one wrong clock. A limit of 0 was rejected on paper: clocks under NTP differ by milliseconds, so many writes would need a round.

The cost arises where clocks differ by over 100 ms. Writes through a gateway that is ahead wait for a shared round. If leaders differ that much, gateways read the keys more often, and answer 503 sooner while the root is unreachable.

Tests, all with simulated clocks: `TestCallerThatContradictsTheLeadersTimeCausesARound`, `TestAnswerOfABrieflySuspendedLeaderDoesNotDelayTheTime`, `TestBriefSuspensionCountsAsAForwardStep`, `TestBrieflySuspendedGatewayServesNoRevokedKey`.

## Open

| Exception | State |
|---|---|
| The nodes that a server knows and reaches span under 3 machines | The machine with more voters decides. Two clocks that differ look the same whichever is wrong. The earlier time cannot break the tie, because a suspension of one machine looks like a step of the other. Refusing would let any gateway's clock stop all writes. `TestWrongClockOfAMachineWithMostVotersIsOutvoted` is expected to fail |

**Closed** by a refusal: see [two machines](../two-machines.md).
