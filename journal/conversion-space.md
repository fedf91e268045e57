# How much space a conversion may take

## Problem

15 nodes of 48 MiB held 420 MiB at 12+3. A split needed 105 MiB, and about 100 MiB were free. The dry run compared nothing with the free space. The split
leased the nodes down to 0 to 12 KiB, and PUTs got 507. Conversion and clients had the same limit. That also blocked a `separate` merge on a full
cluster, in 23 volumes of one run, although it frees twice what it writes.

## Options

| Option | Result |
|---|---|
| Leave 5 or 10% of the capacity to clients | Not built. Without `capacity`, that is a share of the whole file system, so a development cluster on a disk that is 92% full could not split a megabyte |
| Leave one more `reserved_space` (kept) | No new setting. The default 2% of 15 TB is 4 days of the target's writes |
| The same limit for merges | Blocks the conversion that a full cluster needs |
| A merge may use all of repair's share | Not built. A merge that waits for a repair could hold the space that the repair needs |
| A merge may use half of repair's share (kept) | A cluster that was filled until it answered 507 merges in both bases |
| One merge at a time per node below the clients' limit | Not built. The node cannot tell when the old parity is gone, and refused volumes would look blocked. Without it, a `separate` merge on a nearly full node can take the clients' space until its first retirements |

The limit is chosen per node and operation, by comparing the bytes written with those retired. Other widths, added parity and re-encoding need no rule of their own.

## The dry run

Each tablet sums, per node, the net growth and the largest amount of old parity that one volume holds until its retirement. The totals of the cluster are
not enough, because a split grows only the parity nodes of each volume.

Wrong guess: that the failure detector's latest replies are fresh enough. A dry run straight after a load of 360 MiB passed with them. The preview now probes the nodes.

## Narrow volumes on a busy machine

On a slow machine, `TestSplitThatDoesNotFitLeavesSpaceForClients` once got 507 within the space that is kept for clients. Its logs showed repairs although no node had failed.
The first guesses were the split's leases and the blocks of refused rows. But the repairs preceded the split, and on an idle machine the split left each node 6.2 MiB, of which 8 puts needed 2.4.

The load had used the space. A gateway avoided any node that was 200 ms late, and with 14 of 15 nodes a volume is 6+3: 1.5 times its bytes instead of 1.25, and two data slots on one node.
A repair spreads it out 5 seconds later, and a merge follows, which adds to the load that made the node late. A split that starts before that leaves such volumes as they are.

| Loading 420 MiB at 12+3 on one busy core | Volumes moved and merged | Free for clients afterwards, per node |
|---|---|---|
| Before, 2 runs | 60 of 108, 28 of 91 | 3.5 to 8.2 MiB |
| After, 2 runs | 0 | 6.8 MiB on each |

A slow core alone gave no 507, because the merges kept up. Pausing one node for 650 ms of every 1.65 s during the load gave the same error in 3 of 3 runs, before the split, and in none of 3 afterwards.

| Option | Result |
|---|---|
| Avoid slow nodes only while there is space for growth | Not built. The narrow volumes of the early load are still there when the space ends, and a busy cluster still gets the extra repairs |
| Never narrow a volume for a slow node | Not built. One node with a very slow disk would delay every write |
| Narrow it only for a node that has failed a row or is 4 seconds late (kept) | That is the time after which a silent node counts as unreachable, so it is no new threshold. Without a spare node, the first writes after a stall wait 4 seconds instead of 0.5 |

The rule holds under a 6+3 policy too, where shared nodes force a move before the merge. The same cause fits one failure of the power loss test, whose volume had the target profile before its split began.
