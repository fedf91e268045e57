# F1580: a gateway's crash lost all bytes of its running downloads

- **Found by** a model-run test of clients and imports, with [F1544](f1544-stop-drops-the-egress-of-long-downloads.md).
- **Symptom.** 15 MiB that a client had received 8 s before the crash were not billed.
- **Cause.** A request was metered only when its handler returned.
- **Fix.** A response already checks its progress each second. For a download, that check now also gives the meter the further bytes, and the end of the request adds the rest. A download that has begun can only be aborted, so its status and bucket are final, and no report needs to be taken back. No format or call changes.
- **Unchanged.** An upload counts when it ends, because a server error makes it free, and a crash is one. A download that a crash ends is not in `request_count`.
- **Cost.** One atomic addition per write of up to 256 KiB. A response that ends within a second runs no check. GETs of 4 KiB on 3 busy cores, alternately, ran at 2,018, 2,006 and 1,461 a second before and at 2,146, 2,243 and 1,942 after: no cost shows in that noise. A crash still loses about 6 s of bytes, and the write that is blocked. A download across midnight is divided between the days.
- **Tests.** `TestRunningDownloadReportsEachByteOnce`, and `TestCustomers/usage_of_a_running_download`. The script passes.
