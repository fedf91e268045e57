# Memory held by peers that have stalled

## Problem

Gateways and storage nodes bound their buffers with budgets, and held a share while they waited for a socket. Any peer that
stopped moving bytes therefore kept its share until a 30 or 60 second timeout, and enough of them blocked everyone.
Each case was reproduced before the fix:

| Test | Before | After |
|---|---|---|
| `TestStalledClients/Downloads` | after 16 full and 176 small windows, no further large read in 40 s | 296 stalled downloads, all served |
| `TestStalledClients/Uploads` | after 359 uploads, no further one in 40 s | 520 stalled uploads, all served |
| `TestStalledCallerDoesNotHoldTransferBudget` | 15 stalled writes blocked a node for the test's 25 s | the test takes 1.1 s |
| `TestBuildBypassesSourceWithHungDisk`, `TestBuildReportsTargetWithHungDisk` | no result in 25 s | 12.0 and 11.0 s |

The first two rows are for budgets of 512 MiB. The tests now use 20 and 24 MiB and proportionally fewer clients, because 600 MiB of downloads time out under the race detector on an overloaded machine.
Another 270 downloads of 65 KiB keep the hundreds of pins that found the queue below.
An earlier fix had split each gateway budget into full and small shares. That only raised the number of clients that it takes.

## Options

Only the chosen ones were built.

| Option | Verdict |
|---|---|
| Larger budgets, or shorter timeouts | Moves the limit. A client that trickles bytes never meets a progress timeout |
| Disconnect the slowest S3 client | Refuses a request that has done nothing wrong |
| Revoke the memory and let the request go on | Chosen for gateways. Extents are immutable, so a pinned download can fetch bytes again. Rows may have any length, so an upload can store a short one |
| A share of a node's budget per caller | One rack holds several gateways, and a lone gateway could not use the whole node |
| Disconnect a caller without progress when another request waits | Chosen for nodes. A gateway already retries elsewhere |
| A timeout on each read of a build | Its duration depends on the cap and on the number of concurrent builds |
| Time the disk calls on the node, and poll that outside the throttle | Chosen for builds and scrubs |

A blocked `Read` or `Write` holds the slice that it was given, so revocable memory is copied through a 64 KiB buffer per request. Full
rows and windows are not copied and not revoked: no request waits for them.

Progress alone cannot judge a builder, because a throttled receiver keeps its TCP window closed for seconds. With the check of the
builder removed, `TestThrottledBuilderIsNotDisconnected` fails. A call that is blocked in the disk is never abandoned, since its buffers
would return to the pool while the kernel may still read them.

## What failed

Under the race detector on an overloaded machine, the 296 downloads left their two objects pinned after they had finished. Each had a pin of its
own, all pins of a content are one record, and the likely cause is that the releases queued for longer than their 10 second timeout. A gateway's readers now share one pin.

The first test of a crashed gateway cut it off with a throttle of 1 byte per second, and hung in its teardown: closing a TLS
connection sends an alert, which waits for tokens too. The test now only ends the renewals.
