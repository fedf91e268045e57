# K30: `link_bandwidth: 10G/s` voided the cap

- **Found by** a model-run trial of [input files](../input-files.md).
- **Symptom.** The value was read as 10 GiB/s, so a cap of 10% allowed 86% of a 10 Gbit/s link. The only sign was a line in the log.
- **Cause.** Files kept the first release's reading of ambiguous units, so that upgraded nodes would start.
- **Fix.** They still start, and take the lowest reading: bits, in powers of 1000.
- **Cost.** An operator who meant bytes gets caps that are 8.6 times lower, until the file says `10GiB/s`.
- **Test.** `TestFileTakesLowestReadingOfAmbiguousBandwidth` replaces the test that required the former reading.
