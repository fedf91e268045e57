# F710: no read was confirmed by a quorum that needed a moved member

**Found by** tracing the lead in [F532](f532-four-test-failures-under-load.md).

**Symptom.** A member restarts at a new address, and so many others are down that the quorum needs it. Writes commit, and reads hang until the membership has the new address.

**Cause.** A replica sends Raft messages to the address from which it has last heard a member. Confirmations of reads had been moved out of the replica, and took their addresses from the membership.
So did the keep-alives of a blocked driver, relayed calls and the reads of clocks.

**Fix.** `Status.Peers` has the addresses to which the replica sends, and all four use it. `TestQuorumThatNeedsAMovedMemberConfirmsReadsAndTheTime` covers reads and clocks.
A router still knows only the membership's addresses. Its quorum reads then lack that member, and the leader answers.
