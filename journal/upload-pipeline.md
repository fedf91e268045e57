# Uploads: rows in flight, stragglers and memory

All figures are from 18 processes on one 32-core virtual machine that other work kept at a load average of 200 to 500. Each is one run.

## Rows in flight

One upload reached 300 to 400 MB/s, where MD5 allows 690. A row was stored while the next was read and hashed, but storing (encode,
send, sync, register) takes longer than the 19 ms of hashing. The last row also waited for its predecessor's registration before it was written.
Two rows are now written at once, the last row besides, and only their registrations are ordered.

| | One PUT of 768 MiB | 16 MiB at concurrency 32 |
|---|---|---|
| One row and the last | 207 MB/s | 31 a second, 229 ms of server CPU each |
| Two rows and the last | 463 MB/s | 52 a second, 181 ms |
| The same with `O_DIRECT` for large chunks | 367 MB/s | 33 a second, 216 ms |

Further rows would take the memory of other uploads, which then fall back to 64 KiB chunks, with 16 times the calls and extents. An upload
therefore waits for its own rows once half of the pool is in use. That rule and the inline hashing of chunks up to 16 KiB were not measured by themselves.

`O_DIRECT` was dropped. It showed no gain, the profile gave page allocation and copying only 2.3% of the CPU, and a read after a write would go to the disk.
MD5 had 12.7% at 16 MiB, which bounds the gain of hashing several uploads with SIMD. That was not built.

## Stragglers

A row waits 500 ms for a lagging node. The gateway forgot that node after 2 seconds, less than the cluster takes to mark it down, and never longer
for a node that stays slow. The delay also doubled per lagging node, so after a rack of 3 the next attempt allowed 4 seconds.
A node is now avoided for 5 seconds, doubling to 40, and the delay doubles only from a row's fourth attempt.

60 PUTs of 4 to 128 KiB a second, open loop, with a fault of 20 seconds:

| Fault | Seconds in which a PUT over 500 ms ended: before, after | Slowest PUT in ms: before, after |
|---|---|---|
| One node stopped | 5, 2 | 658, 814 |
| One node stopped for 950 of every 1,000 ms | 12, 6 | 690, 645 |
| A rack of 3 stopped | 7, 4 | 2,909, 1,452 |

The 500 ms stay. A false suspicion opens a volume, and on a cluster of 15 nodes one that shares nodes and must be relocated.

## Memory

Peak RSS of the gateway with 256 concurrent uploads, in MiB:

| | 13 to 20 MiB, 12+3 | 6,200 KiB, 6+3 |
|---|---|---|
| At first | 1,493 | |
| With the changes above and the framed transport | 1,129 and 1,064 | 1,341 |
| With the garbage collector's headroom at a fifth of the heap | 801 | 839 |
| The same with 4 buffer size classes per doubling (dropped) | 1,088 | 878 |
| With 128 MiB for small rows in place of 256, on a later build | 622 | 764 |

Rows of one used slot count are not placed together. Builds now join such rows when they read, and a range per count would multiply a gateway's
unused reservations, and the write positions on a disk, by up to 12.
