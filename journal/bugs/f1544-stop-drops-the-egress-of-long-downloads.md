# F1544: a stopping gateway did not bill the downloads that it aborted

- **Found by** a model-run test of clients and imports: SIGTERM during downloads that outlast the gateway's minute of grace.
- **Symptom.** The client received 130 MiB, and `egress_bytes` was 0, without a warning.
- **Cause.** A request is metered when its handler returns. The last report was sent before the connections were closed.
- **Fix.** The gateway closes them first, and waits up to 5 s for their handlers. It logs the number of those that remain. [F1580](f1580-crash-drops-the-bytes-of-running-requests.md) covers a crash. [F1581](f1581-stop-without-the-root-drops-requests.md) is open.
- **Cost.** Two atomic additions per request, not timed.
- **Test.** `TestStopWaitsForTheHandlersOfAbortedRequests`.
