# K26: gateways run out of file descriptors

In a model-run [test on 4,000 nodes](../scale-machines.md#set-up-and-results), 14 of 19 gateways used up their 20,000 descriptors and timed out.

**Cause.** The pool kept up to 10,000 idle connections whatever `RLIMIT_NOFILE` was, and a dial that got `EMFILE` failed its calls although idle connections held descriptors.

**Fix.** Idle connections take at most half of the limit. A dial without a descriptor closes the oldest idle connection, or else waits for up to 5 s.
`TestCallsToMorePeersThanDescriptorsSucceed` and `TestIdleConnectionsLeaveHalfOfTheDescriptors` fail without it. The cost is more handshakes below 4 descriptors per node.

One gateway of 60 storage processes served 32 clients, which each put and got 8 objects of 3 MiB. One run each, on 4 shared cores:

| Descriptors | `f29bcb6` | With the fix |
|---|---|---|
| 300, which is 5 per node as in the large run | 1 of 512 requests refused | None refused |
| 120 | No result in 70 s | No 503, but 19 of 497 requests got no response. Probably the bound on anonymous connections, then 30, closed theirs; not traced |

None of this ran on 4,000 nodes.

**Idle clients.** Nothing bounded the idle connections of clients that have a key. With 512 descriptors, 373 to 407 of them stopped a gateway from accepting another for 2 minutes.
Now at most a quarter of the limit stays open between requests, and any further connection gets `Connection: close`. Closing the oldest idle one was rejected, because that races with its next request.
Those further clients pay a handshake per request. `TestIdleClientsDoNotExhaustGatewayDescriptors` and `TestConnectionBeyondPersistenceLimitEndsWithItsResponse` fail without it.

Each running or queued request still needs a descriptor. More of them than the limit are an overload, which is [K17](k17-unbounded-waits.md).
