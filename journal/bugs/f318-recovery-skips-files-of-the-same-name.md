# F318: the recovery from a late mount skips files of the same name

- **Found by** a model-run test of the recovery that [F308](f308-packing-onto-mount-points.md) added to the manual.
- **Symptom.** 4 of 9 nodes restarted with `shards/` unmounted, and registered 2 s late. With the repair slowed to a link of 10 Mb/s, up to 32 objects got 500 after the documented copy. It is a race, and showed in 3 of 4 runs. At full repair speed the errors ended.
- **Cause.** Until an audit seals the open volumes, a client's write creates the missing file of a shard beneath the mount point. That file and the one on the disk then hold different rows, and `cp -an` keeps only the second. The bytes stay in `shards.hidden`.
- **No fix was built.** It needs the marker of F308. The manual now says to let the repair finish first.
- **Test.** None of its own. That of F308 shows the writes beneath the mount point.

**Closed** by [superblocks](../superblocks.md), which replace the mechanisms and tests above.
