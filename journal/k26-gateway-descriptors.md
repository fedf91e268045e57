# K26: gateways run out of file descriptors

Partly fixed. In a model-run [test on 4,000 nodes](scale-machines.md#set-up-and-results), 14 of 19 gateways used up their 20,000 descriptors and timed out.

**Cause.** The pool kept up to 10,000 idle connections whatever `RLIMIT_NOFILE` was, and a dial that got `EMFILE` failed its calls although idle connections held descriptors.

**Fix.** Idle connections take at most half of the limit. A dial without a descriptor closes the oldest idle connection, or else waits for up to 5 s.
`TestCallsToMorePeersThanDescriptorsSucceed` and `TestIdleConnectionsLeaveHalfOfTheDescriptors` fail without it. The cost is more handshakes below 4 descriptors per node.

One gateway of 60 storage processes served 32 clients, which each put and got 8 objects of 3 MiB. One run each, on 4 shared cores:

| Descriptors | `f29bcb6` | With the fix |
|---|---|---|
| 300, which is 5 per node as in the large run | 1 of 512 requests refused | None refused |
| 120 | No result in 70 s | No 503, but 19 of 497 requests got no response. Probably the bound on anonymous connections, then 30, closed theirs; not traced |

None of this ran on 4,000 nodes.

**Open.** Nothing bounds the connections of clients that have a key. With 512 descriptors, 373 to 407 idle ones stop a gateway from accepting another until their timeout of 2 minutes.
`TestIdleClientsDoNotExhaustGatewayDescriptors` shows it on real processes, as an expected failure. A fix must close idle connections, and size the queues of 8,192 requests by the limit. It was not tried.
