# F228: handovers repeated before any relay was set

**Found by** a model-run test of the fix of K20. Each of 3 voters had broken links to 4 storage nodes, and 3 other nodes were lost, so the root excluded none. The repair did not finish.

**Cause.** A leader with more than 3 unreachable nodes handed over first, to any voter that reached those nodes. That voter did the same 20 seconds later.

**Fix.** A leader sets its relays first. In its first 2 minutes it hands over only to a voter that reaches all storage nodes that are up, which has no reason to hand over again. Afterwards the old rule applies, because reads of blocks are not relayed.

**Test.** `TestHandoverForBrokenLinksSelectsAVoterThatKeepsTheTablet` in `internal/control/controller`.

**Cost.** While such a leader has work, each voter sends an echo of 16 KiB to every storage node every 10 seconds, until its first failure or for 5 seconds.
If no voter passes, the handover comes after 2 minutes instead of 20 seconds. If every voter has more than 3 broken links, a tablet with work changes its leader every 2 minutes.
