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
