# F59: a metadata server that does not exit

A model-run test of the metadata engine found two servers that closed their port and kept running, even after SIGTERM.

| Trigger | Cause | Fix |
|---|---|---|
| A read of a corrupt table block | Pebble's default corruption listener calls `Fatalf`, which must never return. It parked an RPC handler, for which `rpc.Server.Close` waited | The listener fails the host and returns, so the reader gets the error |
| SIGTERM on a full disk | The drivers were in Pebble's write stall, and the flush was retried without end | A background error during `Close` fails the host, which bounds `Close` |

Any goroutine that enters Pebble can stay there, so the node's whole shutdown is now bounded too: 5 s after a failure of the host, and 30 s in any case.
The cost is an exit code of 1, and a shard store that may not have been closed, as after a crash.

Tests: `TestReadOfACorruptTableReturnsAndReportsTheFailure` and `TestCloseReturnsWhileWritesWaitForAFlushOnAFullDisk`.
