# Eight voters, the membership record and the operator's declaration

Recovery counts replies (see `tablet-recovery.md`), so 4 of 7 voters can no longer start a tablet. This file covers what surrounds that rule.

## How many voters

The first idea was a constant: 8 instead of 7, keeping dead members until they can be replaced, as before. It is worse than 7 in three cases, because the eighth voter raises the quorum from 4 to 5.

| Case | Always 8 | Chosen |
|---|---|---|
| One of exactly 8 servers is lost | 7 live voters of 8 tolerate 2 more losses, and the cluster is never healthy | Shrink to 7 of 7, which tolerate 3 |
| One of exactly 8 servers is drained | Refused, although the first release allowed it | Shrink to 7, with a warning |
| Racks of 4, 3 and 1 servers | The loss of the first rack leaves 4 of 8: no quorum | 7 voters as 3, 3 and 1, with a warning |

Below 7 nothing changed: dead and draining members stay until they can be replaced.

Growth interferes with the balancer. A tablet with 7 voters and a planned move adds the move's target as its eighth voter, and keeps the source, so the move never ended and
held one of the 4 slots. A move now also ends when its target is a voter and no change is in progress. With 8 voters the balance test also showed that a tablet whose move
had just ended could not be selected again in the same plan; now it can.

## The record

A full Raft membership in the map would list each ID up to three times. The record keeps the member list that it had, and adds the term, the index, and three lists
that are empty outside a change: learners, joining and leaving voters. A restore writes records with index 0, and the root ignores publications of another restore epoch,
because a leader from before the restore has a higher index than any new one.

Requiring that a publisher is listed in the current record was rejected: after a drain of all members, the new leader is in no earlier record.

A router whose seeds had all deleted their replicas found no root. Hosts now answer probes with the recorded membership if it is newer than their own.

## A wrong guess: the stop check needed no change

On paper it did not. A stop is allowed only if a quorum of current voters remains, and those are enough for the stopped ones to recover at once. But a test
restarted one of 7 servers, saw `status` healthy 50 ms later, killed 3 others, and the root never came back. The leader still remembered the responses of the earlier process,
so it called the member current before its recovery had ended. With 3 recovered voters of 7, that member then waits for the absent ones.

Clearing the leader's record at the member's first poll would leave a window until that poll. `status` and the stop check probe every node anyway, so the probe reply now lists the
tablets that are recovering, and those members count as stopped. `TestHealthyClusterHasRecoveredItsRestartedVoter` hangs without it.

## Real processes

| Test | First release | Now |
|---|---|---|
| One old disk, 3 of 7 paused | An overwritten object reads as version 1 instead of 2 | 503 that names the 3 servers; every write is there after they resume |
| A quorum of former members returns, of the root or of an object tablet | One of them becomes leader 3.6 to 4.1 s after its start | All delete their replicas |

With 8 voters a quorum of former members takes two old disks, so the second test uses two.
