# K20: builds waited without end across broken links

**Found by** the design of the [limit for exclusions](fault-tests.md#a-limit-for-exclusions), which recorded it.

**Cause.** A batch waited 5 minutes for a peer, and its failure stopped the whole build. The next attempt used the same builders.

**Fix.** A batch fails once a peer that is up has been unreachable for 30 seconds, and the driver gives its blocks to the other builders. If all fail, the next step lets any node of the volume build, and decode around sources.

**Open.** The leader's own calls do not go around a link. A volume whose leader cannot reach one of its nodes stays blocked, now with the node's name. Relaying those calls was not tried.

**Cost.** Each builder with a broken link delays its batch by 30 seconds. The last resort exceeds the traffic bound, which holds only without faults.

**Test.** `TestConversionFinishesAcrossBrokenLinksWithoutSpareNodes` in `test`.
