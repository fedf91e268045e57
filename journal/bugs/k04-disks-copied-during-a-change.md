# K4: disks that were copied during a change of members

A model-run review of the lineage found it. A group commits a token before and after a change. Disks that are copied between the two, and restored on a quorum, form a group
that the root accepts until it has the second token. That group's audits punch the blocks that the real group has written since the copy.

**Shortened.** The second token waited for the next pass of the leader, 500 ms later. It now follows the change directly (`TestChangeOfMembersEndsWithItsSecondTokenAtTheRoot`).

**The rest is open.** Take two runs in which the real group stops before its second token. In one, the disks that return are its own. In the other they are copies, and the originals stay silent.
The root gets the same claim in both. It must accept it in the first, or a power loss during a change would end the tablet for good.
The runs differ only in the writes that were acknowledged between the copy and the second token, so either none may be acknowledged, or a node outside the group must store each.
The first refuses writes for a whole snapshot transfer although enough nodes are reachable, which the brief forbids. The second makes that node a voter. With the first, a copy from just before the change still loses writes if the group stops before it begins.
The copies also have to pass recovery, so the case needs two or more old disks beside silent holders: it is [K2](k02-old-disks-and-silent-voters.md) during a change, and exceeds the fault limit.
`TestRootRefusesDisksThatWereCopiedDuringAChangeOfMembers` is expected to fail.

Now a limit that needs more than 3 old disks: see the [fixed recovery quorum](../fixed-recovery-quorum.md).
