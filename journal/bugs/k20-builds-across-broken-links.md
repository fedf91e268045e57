# K20: builds waited without end across broken links

**Found by** the design of the [limit for exclusions](../fault-tests.md#a-limit-for-exclusions), which recorded it.

**Cause.** A batch waited 5 minutes for a peer, and its failure stopped the whole build. The next attempt used the same builders.

**Fix.** A batch fails once a peer that is up has been unreachable for 30 seconds, and the driver gives its blocks to the other builders. If all fail, the next step lets any node of the volume build, and decode around sources.

**The leader's own calls.** At first a leader with work that found a node unreachable in two checks, 10 seconds apart, while the map listed it as up, handed over to a voter that reached it.
If every voter had a broken link, the tablet went from one to the next without progress. The leader now sends its calls to that node through such a voter, for as long as the link is broken.
A relay forwards each call once, and each punch or deletion carries its own lineage, so it adds only delay, which those calls already tolerate. Only metadata servers may use one.
Reads of blocks are not relayed, so a handover remains for work that still fails after 2 minutes, and for a leader with more than 3 unreachable nodes (see [F228](f228-handovers-before-relays.md)).
See `TestConversionFinishesAlthoughTheLeaderCannotReachANode` and `TestScrubFinishesAlthoughNoVoterReachesAllNodes` in `test`.

**Sweeps.** A model-run test showed that `gc --wait` failed while the root's leader could not reach a node, because the same server repeated that sweep without end.
The retries of a failed sweep now rotate over the metadata servers. See `TestSweepFinishesAlthoughTheRootLeaderCannotReachANode`.

**Open.** A full cluster repairs only what its reserves hold, because a repair has nothing that it may delete; `TestFullClusterRepairsBeyondItsReserves` is expected to fail.

**Cost.** A leader's work waits up to 25 seconds for a relay, and each relay costs an echo of 16 KiB from each voter every 10 seconds. Each builder with a broken link delays its batch by 30 seconds. The last resort exceeds the traffic bound, which holds only without faults.

**Test.** `TestConversionFinishesAcrossBrokenLinksWithoutSpareNodes` in `test`.
