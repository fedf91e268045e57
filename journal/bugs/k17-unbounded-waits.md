# K17: requests could wait without end on an overloaded gateway

**Found by** the models that built the [request queue](../gateway-overload.md) and the [XML budget](../xml-memory.md).

| Symptom and cause | Fix | Test |
|---|---|---|
| The queue had no time limit | After one minute of running time, the request gets 503 `SlowDown` and has no effect | `TestQueuedRequestGetsAnAnswerWithinTheTimeLimit` |
| XML buffers serve the newest waiter, so the oldest starved | One of the four overdrafts goes to the oldest, once that has waited 5 s. The others still serve the newest, so a backlog of stalled clients blocks nobody | `TestOldestBufferIsServedUnderSustainedContention` |
| 250 unread listings delayed another by 27 s, because decoding is first come, first served | Each access key has at most one request in that queue | `TestUnreadListingsOfOneKeyDelayAnotherKeyBriefly` |

The last test at first failed in 6 of 40 runs. Requests of the backlog that left the decoding queue after the other key's had newer response buffers, and overtook it.
A response's buffer is now ranked before that wait.

**What remains.** A gateway that gets more signed requests than it can serve refuses the excess with `SlowDown`. No fix exists: if arrivals exceed
service for long enough, the backlog grows without a bound, and memory and descriptors have one. `TestOverloadedQueueRefusesNoRequest` shows it. Clients that share one key still delay each other's listings.

**Cost.** A request that would have started after more than a minute is now refused.
