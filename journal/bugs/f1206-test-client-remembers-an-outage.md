# F1206: a test read the map through a router that still had an outage (a fault of the test)

- **Found by** repeated runs on busy cores: `TestReleaseOutlastsAnOutageOfTheRoot` failed in 1 of 11, in its last read of the map, with "only 0 of its 8 members answer". The release had succeeded.
- **Cause,** from the error and the code. The test's own client had seen the outage, and made no call until that read. A router keeps the timeouts of an outage for `outageMemory`, so it fails a call unless a quorum answers within one `probeInterval` of 100 ms.
- **Fix.** The test reads the map through the client that has sent the release, and has thus reached the new leader. The assertion is unchanged.
- **Test.** It passed in 20 of 20 concurrent runs.
- **What remains.** Within 10 s of an outage, a router's first call can fail as unavailable although the tablet serves again. That is the cost of failing calls early.

The router was at fault after all: see [F1360](f1360-first-call-after-an-outage.md).
