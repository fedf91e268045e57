# K40: the test of competing builds got an uncapped repair

A model-run review found that `71bfdaf` changed `TestCompetingBuildsDoNotFillDiskWithPartialShards` after [two timeouts](fault-tests.md#the-whole-suite-on-loaded-machines).
Its former set-up, with the default repair cap and no wait for 12+3, passed 5 of 5 runs on today's code, on 4 shared cores.

It was not restored. The test declares a link of 1 KiB/s to get small batches, so that cap is 307 bytes a second, and one row that avoids a straggler needs a repair that outlasts the test.
The assertions never changed. That this caused the two timeouts follows from the code, and has not been reproduced.
