# F400: a write failed on a second connection from before a reboot

- **Found by** `TestCallsSucceedAfterRebootHasLeftHalfOpenConnections`, which failed twice on a loaded machine.
- **Cause.** A call was repeated once, and only if its connection had been idle. A dial that was still running at the reboot gave its connection straight to a waiting call, or to the pool after the first failure had emptied it. This is inferred from the error, which lacked the mark of a stale connection.
- **Fix.** A connection is stale by the start of its dial. A call is repeated while it fails on connections that are older than its first attempt, of which there are only so many.
