# F209: `gc --wait` succeeds while the files of a released quarantine remain

**Found by** `TestRestoreKeepsNewerData`, which failed in one full run and in 1 of 6 runs on an overloaded machine. After `release-quarantine` and `gc --wait`, the disks held 49 MB and the records 14 MB.

**Cause.** Two decisions used a cached map that still had the quarantine:
- A tablet's leader answered the sweep of the release from its own map, and so named no orphan. The sweep counted as complete, and the next one came after 6 hours.
- A step that was decided before the release dropped its shards without a record of their deletion. If it committed after the sweeps, nothing deleted the files.

Both were found by reading. The failed runs did not show which one had occurred.

**Fix.** A leader whose map quarantines a shard that the sweep lists reads the map again. A step records every shard that it drops, and leaves quarantined ones to `finishDeletions`, which decides under a map newer than the commit.

**Tests.** `TestSweepFindsOrphansBeforeTheLeaderHasSeenTheRelease` and `TestStepThatOutlastsTheQuarantineLeavesNoFile`. Both failed without the fix.

**Cost.** In a quarantine, a dropped shard costs a record and a read of the map.
