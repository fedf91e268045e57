# F231: a metadata server stays low on space after deletions

**Found by** the full CI, in which `TestDeletionOfAFewKeysEndsAShortageOfSpace` failed once: writes were still refused 30 s after a quarter of the keys had been deleted.
With 60 concurrent processes on 3 cores and a trace of the maintenance passes, it failed in 1 of 278 runs; with 14 and 40 processes, in none of 432.

**Cause.** A host that is low on space compacted when its live size had fallen 1 MiB below the peak that the maintenance passes had sampled.
In the traced failure one slow pass caused a pause of 5 s. The live size was 4.4 MiB before it and 6 MiB after it, so the growth to 8 MiB and the deletion of 2 MiB were never seen.
Refused writes cause no compaction in Pebble, so the shortage lasted until a further deletion. By default, passes are 10 s to 10 minutes apart. Two more cases had the same result:
- A restart lost the peak, and with it all earlier deletions. So did a compaction that failed.
- Less than 1 MiB of deletions, such as the rest of a series that a compaction had interrupted, was never freed, even if it covered the shortage.

A wrong guess was that a Pebble snapshot had kept the deleted values through the compaction. That can happen, but in an experiment Pebble freed them by itself once the snapshot was closed.

**Fix.** `garbageCounter` adds up the bytes written minus the growth of the live size, which does not depend on when the samples are taken.
It starts at 1 MiB, and only a compaction that succeeds resets it. A host that is low compacts when it reaches 1 MiB or the shortage.

**Tests.** `TestGrowthAndDeletionBetweenTwoMaintenancePassesEndAShortageOfSpace`, `TestDeletionBeforeARestartEndsAShortageOfSpace` and `TestDeletionBelowMinGarbageBytesEndsASmallerShortageOfSpace`.
All three failed without the fix. The original test is unchanged, and passed 661 runs with 60 concurrent processes.

**Cost.** A host that is low compacts once after a start, and more often while it still receives writes, since truncated log entries count as garbage.
As before, it does so only if the output fits, and then pauses for 10 times the duration, up to 10 minutes.

**Limit.** Ingested tables count with their compressed size, so the pass that follows the installation of a snapshot can underestimate the garbage.
