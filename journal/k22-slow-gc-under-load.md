# K22: `scrub --wait` and `gc --wait` were slow in a wave

- **Found by** a model-run check of the promises, on an overloaded machine. `scrub --wait` took 5 minutes in a split, and `gc --wait` over 90 s.
- **Cause of the scrub's wait.** A volume's conversion preceded its scrub, so the request waited for the whole wave.
- **Fix.** A requested scrub precedes a volume's conversion, or interrupts it between batches, whenever a worker for scrubs is free.
  Without that condition, the wave would wait for the scrub of the whole cluster.
- **Cost.** Two volumes per tablet do not convert while they are scrubbed.
- **Test.** `TestRequestedScrubDoesNotWaitForAWave`, which failed before.

The wait of `gc` was never reproduced. Three clients overwrote and deleted small objects on links of 200 Mbit/s, and it took up to 14 s before the fix of F58, which has the same symptom, and up to 9 s after it.
A punch also waits for the running batches of its volume, which [K41](k41-slow-pause.md) describes.
