# A fixed recovery quorum

A recovery counted a voter as lost after the repair delay, or after 5 s if another server had its name, and then assumed fewer old disks. A rack outage also shrank 12 voters to 8.
A model-written test combined the two on the third release: with 12 servers in 4 racks and two old disks, GETs failed verification.

A write reaches q of n voters, and a cold start hears c. Roll back the q + c − n common voters and silence the other holders: the rest see a run without that write. So no timer makes a smaller c safe.
A recovery now always assumes 3 old disks, and an absent voter is replaced or stays.

| Option | Verdict |
|---|---|
| Fixed r = 3 | Chosen. An exhaustive model with one entry and two terms finds no violation in 4.2 million states for 12 voters and 203,444 for 8. The simulator adds joint consensus |
| A quorum of 8 of 12, through reserved voter IDs | Tolerates a fourth old disk but one absent voter fewer, and all arithmetic on member lists must know those IDs |
| Log-only voters on storage nodes | Every commit would sync hard disks, and applying is only 20 to 40% of a follower's CPU |
| r fixed also beside empty voters | 8 voters with 2 empty ones would wait although all have replied. So r falls until all others must reply, which omits no log |
| 12 voters in any racks | Racks of 6, 6 and 1 servers survive the loss of a rack only with 11. The count is the largest that survives it |

## What remains

A model that wrote none of this has [checked it](review-of-limits.md). The rows of K3, K5 and F253 were then [closed](record-before-recovery.md).

| Bug | Remainder |
|---|---|
| K2, F193 | 4 old disks beside silent holders, or a quorum of old, empty and declared voters. With 6 or more voters that is at least 4 faults. Refusing the first would refuse a cold start without 3 of 12. A rack with 4 voters, as in 3 racks, is outside the stated conditions |
| K4 | The copies must pass a recovery of both halves of the joint membership. A later write is on a quorum, of which at most 3 are old, so a holder replies. It therefore needs the faults of K2. Its lineage test bypasses recovery, and is still an expected failure |
| K3, K5 | At most n − q voters miss a change. With 3 old disks they are one too few, if n is at least 6. Nine former members of 12, four on old disks, still form a second root if no witness runs. So do the old disks of a root that once had at most 3 voters, and **that is within the tolerance, so it stays a known issue** |
| F253 | It needs such a second root first, and stays open with it |
| K15, F163 | 8 voters cannot both start without 3 and be safe with 2 old disks. The cold start refuses, and `init` and `status` ask for 12 |
