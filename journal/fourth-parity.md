# A fourth parity for an existing cluster

By the durability model, 12+4 tolerates an annual failure rate of 50.6% at 12 nines, where 6+3 tolerates 11.9% and 12+3 7.4%. With repairs of 24 hours the figures are 6.1%, 1.5% and 1.0%.
It also takes 1.33 times the data instead of 1.5, which is 2 PB of a 12 PB cohort. Only a cluster that was created with `--parity-slots 4` could have it.

No role, file name or coefficient depends on the slot count, so raising it needs no migration. A volume's own count rises with its first operation that needs it.
Three places had used the count to mean the tolerance of the data: the limit on nodes that are excluded for broken links, the nodes that a move waits for, and the tolerance of an empty cluster.
After a rise the first would have excluded 4 nodes of 6+3 volumes.

## The bytes of 6+3 to 12+4

The planner read and sent 12 data chunks, as the published bound suggests. That bound counts chunks, and ignores that a parity node holds the parity of both halves.

| Plan, `nested` | Reads | Network |
|---|---|---|
| All data | 12 | 12 |
| 3 data chunks of each half, and one combination from each parity node | 12 | 9 |
| The same with the data slots 0, 1, 5, 6, 8 and 9 | **11** | **9** |

With 3 unread slots in a half, the coefficients of the old parities are those of the cubic whose roots are those slots' points. The nested parity of the second half is needed only where the two cubics differ.
For a few choices they share a coefficient, by a coincidence of the field. A search of all 2¹⁸ subsets finds sets of 11 chunks, none of 10, and none on fewer than 9 nodes.
The slots are a constant that this search checks. Searching at run time would cost hundreds of eliminations for each new pattern of losses.

`separate` sent 9 too, and read 18, because a parity node read its shards for the input and again for its own merged shard. A plan that avoids this sends 15.
The node now stores that shard in the call that returns the input, which gives 12, 4, 9. Keeping the shard in the input cache until the write would have needed no new call, but a full cache would then exceed the bound.
If the call fails, the ordinary read and write follow, so it needs no error handling of its own.

## What the metadata needs

A write reaches W of n voters and a cold start hears Q, so s old disks are safe if W + Q − n > s. The [fixed recovery quorum](fixed-recovery-quorum.md) has s = max(3, n/4).

| Voters | Serves without | Starts without | Old disks |
|---|---|---|---|
| 9 | 4 | 1 | 3 |
| 12 | 5 | 3 | 3 |
| 14, 15 | 6, 7 | 4 | 3 |
| **16** | 7 | **4** | **4** |

With s = 4 and Q = n − 4, W must be 9, so 16 is the least. Tablets already grew to 16 under 4 slots, so the recovery rule is unchanged.

| Option | Verdict |
|---|---|
| Refuse below 9 voters, and warn below 16 | Chosen. Below 9, four dead nodes stop the metadata, so the parity would buy nothing |
| Refuse below 16 | 12 servers survive four dead nodes, and the data's risk is in thousands of hard disks. It would keep 2 PB for the sake of four rolled-back servers |
| Start the wave only after the growth | No conversion makes the metadata weaker |

I expected the growth to be harmless. But 15 servers in 4 racks went from 12 voters with 3 in a rack to 15 with 4, which still tolerate only 3 old disks, and so no longer a rack of them.
A rack now gets a fourth voter only if there will be 16. A rise is also refused if it would end the metadata's tolerance of a rack, as with racks of 9, 3 and 1 servers.

Two tests have four faults at once. `TestColdStartReplacesFourEmptiedServersOfSixteen` runs on real processes, and `TestFourNodesThatAreLostDuringAConversionAreRepaired` in one.
A single test of both in one process exhausted its 20,000 file descriptors on an overloaded machine.

## Considered, and not built

| Idea | Why not |
|---|---|
| Piggybacks for the added parity | Reads fall from 12 to 6, and a hard disk's time rises by 12% (modelled) |
| Hitchhiker, LESS or Clay as the wide code | A repair reads 8.9, 6.5 or 4.7 chunks instead of 12, but with 1 MiB chunks a disk's time rises by 3 to 12% (modelled), and disks limit the repair |
| A split fused with a repair | 12, 4, 14 instead of 18, 4, 20, on 0.08% of a normal wave |
| 24+4 | Saves 5 PB, and is MDS with other exponents. Existing volumes cannot widen in place, and a rack's repair takes 62 h |
