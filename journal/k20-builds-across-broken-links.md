# K20: builds waited without end across broken links

**Found by** the design of the [limit for exclusions](fault-tests.md#a-limit-for-exclusions), which recorded it.

**Cause.** A batch waited 5 minutes for a peer, and its failure stopped the whole build. The next attempt used the same builders.

**Fix.** A batch fails once a peer that is up has been unreachable for 30 seconds, and the driver gives its blocks to the other builders. If all fail, the next step lets any node of the volume build, and decode around sources.

**The leader's own calls** do not go around a link. A leader with work that finds a node unreachable in two checks, 10 seconds apart, while the map lists it as up, hands over to a voter that reaches it.
That needs no relay for calls that delete. `TestConversionFinishesAlthoughTheLeaderCannotReachANode` in `test` shows it.

**Open.** A volume can stay blocked if no voter reaches all of its nodes, which would need a relay for the leader's calls; `TestScrubFinishesAlthoughNoVoterReachesAllNodes` is expected to fail. A full cluster repairs only what its reserves hold, because a repair has nothing that it may delete; `TestFullClusterRepairsBeyondItsReserves` is expected to fail.

**Cost.** Each builder with a broken link delays its batch by 30 seconds. The last resort exceeds the traffic bound, which holds only without faults.

**Test.** `TestConversionFinishesAcrossBrokenLinksWithoutSpareNodes` in `test`.
