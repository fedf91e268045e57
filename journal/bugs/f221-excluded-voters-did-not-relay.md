# F221: excluded voters did not relay

**Found by** a model-run test of the fix of K20. Each of 3 metadata servers had a broken link to another storage node. Audits and `scrub --wait` failed until a link was repaired.

**Cause.** The root excluded all three servers. A relay and a successor had to be in service, and a server that retried a sweep had to be up, so none was left.

**Fix.** Any voter that is up or excluded relays if it reaches the node. A leader that is out of service may hand over to an excluded voter; one that is in service may not, because it would get the tablet back at once.
The retries of a sweep use the excluded servers too; see [F245](f245-sweep-abandoned-before-a-working-server.md).

**A related gap,** found by reading: a failed announcement of moves stops garbage collection, but did not count as work, so an otherwise idle leader got no relay. It counts now.

**Tests.** `TestExcludedVotersRelayForEachOther`, `TestHandoverForBrokenLinksSelectsAVoterThatKeepsTheTablet` and `TestFailedAnnouncementOfMovesCountsAsFailedWork` in `internal/control/controller`, and `TestSweepRetriesUseExcludedServersLast` in `internal/control/coordinator`.

**Cost.** A relay may be a server that is draining or in maintenance. If it stops, calls fail until the next check, 10 seconds later.
