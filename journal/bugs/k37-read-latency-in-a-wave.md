# K37: read p99 above 50 ms in a wave

Open for reads of 12 disks, and for an overloaded host, where a model-run benchmark gave 467 ms. Packed objects on [simulated hard disks](../hard-disk-reads.md) now have 42 to 46 ms.

`TestWaveKeepsReadLatencyOnHardDisk` shows it with the real scheduler on one simulated disk, as an expected failure. At 10 reads a second, the p99 of the slowest of 12 reads is 42.9 ms without a wave and 58.8 ms in one, the same in 12 runs.
A read that arrives during a slice waits for that slice and its seek, up to 26 ms.

A test on a whole simulated cluster was tried and dropped. It took 50 s and 3.8 GB, and its load gave 140 ms before the wave and 173 ms in it, so it showed the load rather than the wave.
