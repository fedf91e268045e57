# The parity basis

## Problem

The published access-optimal code stores one parity per narrow stripe (`separate`). Its merge reads 6 chunks per row and
writes 3. Those reads and writes only compute `P[0,6) xor P[6,12)` on a node that holds both. The node could store that
sum in place of one of the two from the start (`nested`), in the same space.

## Options

Both are built. They differ in one line of `Code.ListRoles`, and share the planner. The costs are the planner's, in
chunks per row (disk reads, disk writes, network). The tests execute the plans on bytes and count the same.

| | `separate` | `nested` |
|---|---|---|
| Merge | 6, 3, 0 | 0, 0, 0 |
| Split | 9, 6, 8 | 6, 3, 8 |
| Merge or split of a row with at most 6 used slots | 3, 3, 0 | 0, 0, 0 |
| Split with data lost in the second half | 9, 6, 8 | 9, 3, 8 |
| Split with data lost in both halves | 15, 6, 13 | 12, 3, 13 |
| Degraded read in the first half (reads, network) | 6, 6 | 7, 6 |
| Nonzero coefficients when encoding a 6+3 row | 36 | 54 |

## Does `nested` lose durability?

The concern was that the first half now depends on two chunks per parity node. Exhaustive tests say no. Over all 2^15
node failures the two bases decode the same patterns. Over all 2^18 chunk failures of a 6+3 row, `nested` decodes the
whole row whenever `separate` does, and more often, because the wide parity also covers the second half:

| Lost chunks | Patterns | `separate` decodes | `nested` decodes |
|---|---|---|---|
| up to 3 | 988 | 988 | 988 |
| 4 | 3,060 | 2,808 | 2,919 |
| 5 | 8,568 | 6,048 | 7,062 |
| 6 | 18,564 | 7,056 | 11,102 |

This is about whole rows. When a row is lost in both bases, `separate` can still decode a first half that `nested`
cannot, for example after the loss of one data chunk in each half and of all three [6,12) parities and two wide ones.

## Degraded reads

With the sources in slot order, a degraded read of slot 0 under `nested` moves 12 chunks, because the wide parity is
the first one that covers the slot. The planner also tries the target's own stripe first, with each node's parities
adjacent, and reduces what a node sends to its rank. The parity node then XORs its two chunks, and the read moves 6.

## Measured

18 processes on one 32-core machine, uncapped, 16 MiB objects. Bytes are per logical byte, as disk read, disk write, network.
The rates are one run of `bench/compare.sh --measure conversion` at commit `b5fef2e`, with 4 GiB, a cold cache and a quiet machine.
The durations are three alternating runs of 1 GiB after the change in [build scheduling](build-scheduling.md), at a load average above 400.

| | Merge: bytes | GiB/s | Seconds | Split: bytes | GiB/s | Seconds |
|---|---|---|---|---|---|---|
| `nested` | 0, 0, 0 | 10.3 | 0.22 to 1.70 | 0.5, 0.25, 0.67 | 2.82 | 1.01 to 1.66 |
| `separate` | 0.5, 0.25, 0 | 2.47 | 1.28 to 3.37 | 0.76, 0.5, 0.67 | 1.52 | 1.88 to 2.57 |
| `--reencode` | 1.01, 0.25, 1.18 | 1.51 | 1.56 to 2.52 | 1.01, 0.5, 1.34 | 1.23 | 1.80 to 3.45 |

The repair of one node at 6+3 read 6.27 bytes per lost byte under `nested` and 6.00 under `separate`, by the kernel's `read_bytes`, in one run each.
The difference is the seventh read for the first half, which was 26% of the lost bytes. A degraded read uses the same plan; its latency was not measured.

## Decision

`nested` is the default. A merge and a split together take 9 disk operations per row against 24, with the same network
traffic. The price is one more disk read in half of all 6+3 degraded reads, and more arithmetic in a write.
`separate` stays, because it is the code to which the published bounds apply.

## On disks capped like hard disks

18 storage machines with 2 cores each, capped at 200 operations and 150 MiB a second, with gateways and metadata on 3 others. 2.3 GiB, mostly
in objects of 12 MiB, no conversion cap, three runs in turn. The build is from before the streaming scheduler and the framed transport. The runs are short, and the cap lets a small burst pass.

| | `nested` | `separate` | `--reencode` |
|---|---|---|---|
| Split, s | 2.57, 2.22, 2.13 | 3.31, 2.62, 2.48 | 4.45, 4.15, 4.23 |
| Merge, s | 0.35, 0.40, 0.40 | 1.68, 1.70, 1.58 | 2.92, 3.31, 3.07 |
| Repair of one node at 6+3, from `lost` to the last logged step, MiB/s | 109, 95, 94 | 71, 96, 83 | |
| 150 cold reads of 256 KiB a second at 6+3, p50 / p99 in ms, 15 nodes | 26 / 98 | 29 / 74 | |
| The same with one node killed, two runs of 4.5 s | 31 / 86, 31 / 76 | 30 / 92, 30 / 66 | |

The extra local read of `nested` did not show in degraded reads or repair at this load.
