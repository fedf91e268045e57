# F769: disks that were mounted late blocked a cold start

- **Found by** a model-run test of reboots, `late_mounts_block_cold_start.py`.
- **How it showed.** All storage nodes started 5 s before their mounts. They kept running with new identities, and the cluster served nothing until they were killed.
- **Cause.** Only the root's refusal ended such a process, and the root waited for those nodes as its witnesses.
- **Fix.** A node that has not joined checks its directory every second, and exits once that has been mounted over. Its supervisor then starts it on the disk.
- **Test.** `TestColdStartOutlastsLateMounts`.
- **Cost.** One `stat` and one read per second until the first registration.
