# F247: a new address for a host narrowed the policy, and its last nodes were refused

- **Found by** a model-run test of the second fix of [F206](f206-host-change-ends-host-tolerance.md), which caused it.
- **Symptom.** All 8 nodes of a host stopped and got a new address. An added disk started there first, or the root's leader changed in between.
  Four hosts at 12+3 were narrowed to 6+3, and `convert` refused the way back. During a paused split on two hosts, the last 3 nodes stayed refused.
- **Cause.** The leader presumed a new address only if it saw a move to a host without an answering node. Otherwise the host counted at both addresses, and its last moves ended a tolerance that had never existed.
- **Fix.** The presumption is the default. The destination of a stopped host's node counts as another host only if this leader has seen a node there before the source stopped.
  Even then, the comparison is with the map before the first of those moves, so a disk that was added before the stop causes no narrowing either.
- **Cost.** A part of F206 is open again: a leader that has never seen the stopped host run takes any destination of its nodes for its new address. The map does not tell the two cases apart.
  The leader keeps one time for each address of each node, and the latest move of each name.
- **Attempt that failed.** One time of the latest answer for each host address. With shifted addresses the arriving nodes renewed it, and 5 of 120 random orders narrowed.
- **Test.** `TestNewAddressOfAHostRefusesNoNodeAndKeepsThePolicy`.

Needless narrowings in 120 random orders of registration, after all hosts of four layouts got new addresses:

| Addresses | Before | After | Before, with a failover | After, with a failover |
|---|---|---|---|---|
| Unused | 0 | 0 | 61 | 0 |
| Shifted by one host | 0 | 0 | 32 | 0 |
| Rotated | 8 | 8 | 8 | 8 |
