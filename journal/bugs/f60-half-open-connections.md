# F60: half-open connections refused reads after hosts had rebooted

**Found by** a model-run test of the read path. Two racks lost power one after the other, without a FIN. With every node up again, 3 or 4 GETs in a row got 503.

**Cause.** A rebooted host resets each earlier connection at its next use. The read counted that against the node, and the other stale connections stayed in the pool.

**Fix.** If a pooled connection is reset before any answer, the pool closes the idle connections of that peer and class. Reads and writes of blocks are
idempotent, and are repeated once.

The transport repeats no call by itself. The request may have run before the reboot, even if no byte of it was acknowledged, and the tablet router
needs to know that. Those callers have retries of their own, which now get a new connection.

**Not covered.** A firewall that has lost its state and drops packets without a reset looks like a partition until each connection has timed out.
Closing idle connections after an unanswered ping would add handshakes to every overload (see wave-latency.md).

**Cost.** One reset costs new handshakes for that peer and class.

**Test.** `TestCallsSucceedAfterRebootHasLeftHalfOpenConnections` fails on f29bcb6. The original script passes.
