# F495: `gc --wait` left the bodies of unfinished writes

- **Cause.** A request expired the leases that had already ended, and none in the first 30 s of a term. So it also missed the bodies of a gateway that had just crashed, an abort that was still under way, and a body whose ticket was abandoned.
- **Fix.** Bodies follow the rule of pins: a request ends only when each lease has been renewed since, or has ended. A home also awaits the decision on each body that was handed over before the request. Those bodies become garbage after the request's index, so a request frees all bodies that no version has had; nobody can be reading them.
- **Cost.** `gc --wait` takes up to 5 s longer beside a long upload, which is the interval of renewals, and up to 30 s after a crash.
- **Rejected.** Waiting before the request is accepted would hold up all other garbage, also on a full cluster.
- **Tests.** `TestCollectionAfterARestoreErasesUnfinishedBodies`, and "collection of an abandoned body" in `TestForeignContentRaces`.
