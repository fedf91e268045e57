# K2: two old disks beside silent voters

Fixed with [12 voters](../twelve-voters.md), and impossible with 8. The model-written analysis of recovery states it, and `TestTwoOldDisksAndThreeSilentHoldersKeepTheWrite` shows it for 8, as an expected failure.

Five of 8 voters start with equal logs, and three stay silent. Either the three are dead and the five intact, or a write is on the three and was on two of the five, whose disks were rolled back.
The five have the same bytes and get the same messages in both runs, so they act alike. The first run is within the tolerance and must serve. The second then loses the write. It has five faulty servers, more than the three that the code tolerates.

In general a write reaches W of n voters and a recovery hears Q, and r old disks are safe only if W + Q − n > r. Serving without any 3 means W = Q = n − 3, so n > r + 6:
9 voters for two old disks, and 10 for three, with quorums of 7. With majorities, which are all that the Raft library has, a cold start without 3 needs n − 3 − r ≥ n / 2, and so 12 voters.

| Option | Verdict |
|---|---|
| Never count silence as a loss | Closes this case, but a cold start with two dead servers then never ends without an operator |
| 12 voters | Closes it and [K15](k15-cold-start-waits.md). It needs 12 metadata servers and half as many metadata writes again. Chosen where there are that many |
| Witnesses, as for [K3](k03-second-root.md) | They would have to store the index of every write before its acknowledgement, which makes them voters |

With 8 voters, the repair delay stays as the compromise: holders that return within it keep the write.

Closed for up to 3 old disks: see the [fixed recovery quorum](../fixed-recovery-quorum.md).
