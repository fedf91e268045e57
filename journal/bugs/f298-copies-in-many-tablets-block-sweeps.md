# F298: copies in many tablets blocked the sweeps of a whole batch

- **Found by** a model-run test of the operator's tools, after the fix of [F284](f284-unverifiable-copy-blocks-sweeps.md).
- **Symptom.** With 320 tablets, copied shard files and a slow disk under their originals, `gc --wait` did not end. All 9 nodes awaited a sweep, and `status` showed no failure.
- **Cause.** Each tablet spent 4 seconds on the verification and 4 on its attribution, at 32 tablets at a time. The search exceeded `MaxSweepDuration`, so the sweep deleted nothing and the coordinator recorded no result.
- **Fix.** After 10 seconds, the queries omit the nodes that have a kept copy, whose sweeps fail anyway. The search also ends 5 seconds before `MaxSweepDuration`, so that a sweep whose verifications succeed slowly deletes the confirmed copies, and its retry has fewer.
  Both changes only omit queries. The conditions for a deletion are the same.
- **Cost.** A failing sweep may leave orphans on the node of the copies to its retries, which start at random tablets. The listings and queries have 55 seconds instead of 60.
- **Test.** `TestKeptCopiesInManyTabletsFailOnlyTheSweepsOfTheirNodes` and `TestSlowVerificationsLeaveTimeToDeleteTheConfirmedOrphans`, which both fail without the two timeouts.
