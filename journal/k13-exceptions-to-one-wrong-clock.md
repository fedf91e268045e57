# K13: exceptions to "one wrong clock"

A model-run review of the [cluster time](cluster-time.md#what-remains) listed three. One is fixed.

## A gateway that resumes: fixed

After a suspension its time is behind until a tablet answers, so it accepted expired signatures, URLs and policies for up to a second. Nothing on that machine shows the suspension.

Every request calls a tablet, and the answer corrects the time. The gateway now checks the expiry again, as of the corrected time of the authentication: before each attempt of a call, and after a read during which the time has
stepped forward. The first attempt of a write is [late](f13-late-writes-leader.md), so it has no effect either, unless the suspension was under 10 s. Answers to quorum reads now carry the time too.
The request gets 503, and its repetition 403. Failing every request that spans a step was rejected, because correcting the cluster's clocks would then fail valid ones.

Tests: `TestResumedGatewayServesNoExpiredURL` and `TestReadIsCheckedAgainIfItsAnswerShowsThatTheTimeWasBehind`. No real machine was suspended.

The key cache had the same mistake, as a model-run reading of that fix found: its age was monotonic, so a key that had been revoked during the suspension worked until the next poll, or for a minute without the root.
A forward step of the time now makes the cache stale, and the second check also reads the request's key again. So a gateway that resumes while it cannot reach the root answers 503 at once.
`TestKeysFromBeforeASuspensionAreNotUsed` and `TestResumedGatewayServesNoRevokedKey` show the two halves.

## Open

| Exception | State |
|---|---|
| A majority of a tablet's voters share one machine, or they are on only two | That machine's clock decides. A fix has to read witnesses on other machines, which the map names only after the root has started. None was built. `TestWrongClockOfAMachineWithMostVotersIsOutvoted` is expected to fail |
| A leader is suspended for under 5 s | Its time is early by that much for up to 2 s. That is within the 5 s by which right clocks may differ, so no caller's clock can show it |
