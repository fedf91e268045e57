# Unequal tablets

## Problem

Once a bucket is a set of key ranges, one tablet can receive all writes and hold all data. Five mechanisms assumed equal tablets. This was found by reading them; no run has compared
the throughput of one busy tablet before and after. Afterwards, 201 PUTs of 12 MiB at 14 a second, to one tablet of 256, left 29 to 53 MiB on each of 90 nodes, in 13 volumes. Those disks were small,
so volumes also filled within the run.

| Mechanism | With one busy tablet |
|---|---|
| 256 open volumes divided by the tablets | From 256 tablets, all writes went to 15 disks |
| A volume's position on the placement ring was `index * tablets + tablet` | Even only if all tablets advance together. Otherwise it is a random draw: nodes/15 volumes cover 63% of the nodes |
| Two workers per node, divided by the tablets | A quarter of the workers with 4 tablets, and 64 volumes for 4,000 nodes |
| An eighth of the free space for old copies, divided by the tablets | Packing is throttled early in a full cluster |
| Equal counts of leaders | Two busy tablets can share a server |

## Open volumes

| Signal | Verdict |
|---|---|
| Rows in flight | A stall would open hundreds of volumes, and add to its cause |
| Rows per second | Small rows share a journal write, so they are cheaper on few disks |
| Reserved blocks per second | The first reservations of 40 gateways look like 7 GB of writes |
| Blocks that gateways report as used | Chosen: one volume per MiB/s and slot, up to nodes/15. The site's 2.3 GB/s then takes 190 volumes, about as many as before |

Sealing a sparse volume costs a copy, so twice the peak stays open, and the peak decays with the pack delay. A reservation used to read every open volume, and each became a condition in
its log entry. Above four, it now reads only the next of a cached rotation.

## Ring positions

A sequence per tablet is even only after a whole pass, which is 1,333 volumes at 4,000 nodes, and 132 passes would defeat the cache of 16 rings. So the root counts, at one commit per volume.
Concurrent reservations would take positions that they do not use, so one creation per kind runs at a time. After 200 ms without the root, a tablet uses the former formula.
In `TestBusyTabletWritesToEveryNode`, 20 volumes cover all 300 nodes.

## Workers and space

| Option | Verdict |
|---|---|
| The whole limit for every tablet | 256 hashed tablets would run 7,680 builds on 15 nodes |
| Shares by stored bytes, against the nodes' used space | Wrong on shared file systems, and for a new tablet with a large packing backlog |
| The root's totals | They are 10 s old, which exceeds a small wave |
| Tablets with a backlog report it, and get the sums | Chosen. Idle tablets send nothing. The first reply is ignored, or the first tablet of a wave would take all workers |

## Leaders

[Handovers for delay](handovers.md) caused a storm, because the successor could not know what it would get. A leader's call rate is known in advance. A busy leader moves if its successor's
rate then stays a quarter below its host's, which lowers the sum of the squared rates, so the handovers end.
