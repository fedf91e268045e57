# F62: a download with twice the documented progress was cut off after 60 s

**Found by** two model-run tests, of clients and under stress.

**Symptom.** A client that read 12 KiB/s lost its connection, although the limit is 256 KiB per minute.

**Cause.** Progress was the return of a write of 256 KiB. Linux wakes a writer only when a third of the send buffer is free, and that buffer grows to 4 MiB.

**Fix.** Each second, a response reads the acknowledged bytes from `TCP_INFO`, and extends its deadline if they have grown. The end of a body
is flushed under the same rule. `TCP_NOTSENT_LOWAT` was not tried: a value low enough for the limit leaves little data queued for fast links.

**Cost.** One system call per second of a response. A client whose own receive buffer hides its progress for a minute is still cut off; the gateway cannot see it.

**Tests.** `TestBlockedWriteTimesOutOnlyWithoutAcknowledgedBytes`, `TestSocketReportsAcknowledgedBytesAndDisconnect`.
