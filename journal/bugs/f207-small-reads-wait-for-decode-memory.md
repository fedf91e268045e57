# F207: small degraded reads waited behind large ones

- **Found by** a model-run test of the clients.
- **Symptom.** With 3 storage nodes down and 60 large downloads on a link of 100 Mbit/s, 13 of 60 GETs of 4 KiB took over 10 s, and up to 28 s. With all nodes up, the slowest took 6 s. None failed.
- **Cause.** Reads of all sizes waited in one queue for `decodeMemory`. The memory for short ranges of packed objects had the same queue.
- **Fix.** An eighth of each pool is divided into reserves for four size classes, up to decodes of about 500 KiB. Every read queues in order for the rest, so no large one starves. A small one also queues for its reserve, and takes the earlier grant. The totals are unchanged.
- **Rejected.** Serving the smallest request first starves large ones. Waiting only for the reserve would leave the rest idle during a burst of small reads.
- **Result.** In a model-written script with that load, one run each, 31 of 60 small GETs took over 10 s before, and up to 37 s. Now the slowest takes 2.0 s. The downloads take 170 s in both.
- **Cost.** Larger decodes share 84 MiB instead of 96, so 6 chunks of 1 MiB are decoded at once instead of 7.
- **Tests.** `TestSmallReadsDoNotWaitForTheMemoryOfLargeReads` fails without the fix. The tests of `SizeClassPool` check the bound and the order.
