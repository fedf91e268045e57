# F1580: a gateway's crash loses all bytes of its running requests (open)

- **Found by** a model-run test of clients and imports, with [F1544](f1544-stop-drops-the-egress-of-long-downloads.md).
- **Symptom.** 15 MiB that a client had received 8 s before the crash were not billed.
- **Cause.** A request is metered when its handler returns.
- **Why it is open.** The bytes would have to be reported while the request runs. Whether it is billed, and to which bucket, depends on its final status, and a report cannot be taken back. No fix was attempted.
- **Test.** `f1580_crash_drops_the_bytes_of_running_downloads.py` in `test/openbugs`, an expected failure.
