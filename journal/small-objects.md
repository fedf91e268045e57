# The layout of small objects

## Problem

The first release cut every object into twelfths. A cold GET of 512 KiB waited for the slowest of 12 disks, a PUT synced 15, and an object of 4 KiB took 4 times its size for good.
A model of hard disks at the nightly write peak put read p99 at 77 ms in a split with a repair.

## Options

All are one binary, so no commit was removed. `gc` packs unless it gets `--no-pack`.

| Layout | Flags |
|---|---|
| Released | `--staging-chunk-size 4KiB --pack-delay 8760h` |
| Minimum chunk, no packing | `--staging-chunk-size 128KiB --pack-delay 8760h` |
| Staging with packing | `--staging-chunk-size 128KiB` (**chosen**), `256KiB` or `1MiB` |

The first design was a true minimum, which stores 132 KiB as two chunks of 128 KiB. Dividing the bytes evenly among the same slots touches the same disks with half of the parity, so the setting bounds the chunk from above instead.

## Simulated hard disks

`hard-disk-peak`: 33 disks in 33 racks, 107 PUT/s of 512 KiB, 21 GET/s of 48 KiB to 1 MiB with Zipf keys, a split, and a rack that is cut off and repaired.
Every read is cold: there is no read cache, and reads add nothing to the page cache. The pack delay is 5 s, so packing keeps pace with the puts. Each cell is "before the split; during it".

| Layout | Read p99, ms | Read p50 | Put p99 | Disk time, % | Stored per byte at the end | Split: s, MiB sent | Packing, MiB sent |
|---|---|---|---|---|---|---|---|
| Released | 69; 79 | 23; 36 | 91; 118 | 27; 43 | 1.52 | 26, 2,742 | 0 |
| Seed 2 | 68; 85 | 26; 36 | 98; 142 | 26; 42 | 1.52 | 26, 2,743 | 0 |
| Minimum chunk | 47; 48 | 20; 20 | 89; 94 | 17; 25 | 1.62 | 19, 2,164 | 0 |
| Seed 2 | 47; 52 | 21; 21 | 84; 131 | 18; 26 | 1.61 | 19, 2,131 | 0 |
| **Packing, 128 KiB** | 56; 52 | 19; 20 | 81; 124 | 22; 35 | 1.92 | 23, 2,422 | 802; 2,703 |
| Seed 2 | 52; 70 | 20; 21 | 74; 105 | 20; 34 | 1.85 | 22, 2,428 | 796; 2,079 |
| Seed 3 | 48; 59 | 19; 21 | 73; 116 | 23; 43 | 1.77 | 18, 2,451 | 833; 3,222 |
| Seed 2, with only the data set packed | 42; 63 | 18; 21 | 69; 113 | 11; 23 | 1.58 | 18, 2,310 | 0 |
| Packing, 256 KiB | 55; 59 | 21; 22 | 151; 193 | 42; 50 | 2.35 | 33, 2,513 | 720; 4,096 |
| Packing, 1 MiB | 46; 59 | 21; 22 | 118; 129 | 37; 51 | 2.65 | 19, 2,553 | 885; 3,078 |

A run has about 200 and 450 gets, so a p99 is its 3rd to 5th slowest read, and differences of 10 ms mean little. A run takes up to 22 GiB, and took up to 7 minutes on the shared machine, hence the few runs.
The split sends less for rows that use at most 6 slots, which need no new parity. Its bytes stayed within 1.04 times the minimum in every run.
"Stored" includes the staged copies, which wait a minute for the garbage delay, longer than the run.

**A minimum chunk without packing is the best on latency, disk time and traffic.** It fails on space, and for good: 4 times up to 128 KiB, 1.75 at 512 KiB, and 1.66 for sizes uniform up to 1 MiB.
That is a third more disks for a store of small blocks. Packing buys that back for about 2.3 more transfers of each small byte, and 4 to 17% of a disk at the peak.
Among the staging sizes 128 KiB wins because it is the largest write that the [journal](small-writes.md) takes. A larger chunk syncs its shard file, which costs two seeks.

**The target of 50 ms is missed with packing, at 52 to 70 ms,** and also while no packing runs. The likely causes were not separated: a read of one disk has no cheap hedge, so it pays for a background slice
and then its own seek, and the reads of the lost rack wait for 12 disks. The read cache would hide both for popular objects.

## Slow links

`cohort-rack-loss` with 1.2 GB of large objects: SSDs, 400 Mbit/s per storage machine, 1 Gbit/s at the gateway. Single runs.

| Layout | Read p99 before; in the split and rack loss | Put p99 |
|---|---|---|
| Released | 19; 21 ms | 21; 47 ms |
| Packed, no read cache | 26; 73 ms | 46; 68 ms |
| Packed, with a cache of only the decoded objects (64 MiB, since replaced) | 27; 35 ms | 41; 45 ms |
| Packed, with the read cache, which holds a sixth of this data set | 24; 28 ms | 38; 40 ms |

Here striping wins. One link takes 21 ms for 1 MiB, and a degraded read of 512 KiB takes 50 ms of the gateway's. Packing is a choice for hard disks behind fast links.

[The cohort run](cohort-run.md#three-layouts) compares the layouts on separate machines.

## Local processes

18 processes at 12+3 on one SSD, without a read cache; median of 3 alternating runs, or of 2 where the disk had filled up. The machine's load average was 200 to 300 on 24 cores, and rates varied by a factor of up to 6, so processor time is the better guide.
Cells are requests/s, and milliseconds of processor time per request over all nodes. The puts' processor time and bytes include their deletion.

| Size | Put, cc0191a | Put, now | Bytes written per byte: cc0191a; now | Get, cc0191a | Get, staged | Get, packed |
|---|---|---|---|---|---|---|
| 4 KiB | 734, 9.6 | 544, 12.6 | 20; 28 | 1,540, 2.1 | 1,641, 2.2 | 1,637, 2.2 |
| 64 KiB | 445, 15.5 | 593, 12.8 | 4.4; 11.9 | 997, 4.3 | 1,708, 2.2 | 1,957, 2.3 |
| 512 KiB | 302, 22.0 | 322, 18.0 | 3.4; 5.0 | 776, 7.2 | 1,008, 4.2 | 1,362, 3.4 |
| 1 MiB | 215, 28.0 | 198, 29.4 | 3.0; 3.9 | 626, 8.9 | 765, 6.3 | 881, 6.7 |
| 16 MiB | 45, 143 | 37, 169 | 1.3; 1.3 | 86, 55 | 90, 60 | |

Puts of 4 KiB and 16 MiB have the same shape as before. Without the deletion, 4 KiB took 6.7 to 7.3 ms at 752 to 829/s, against 6.8 to 7.0 ms at 775 to 874/s just before this work (2460044).
Staging writes more bytes, and packing another 1.25 later, which matters to the wear of an SSD. There `256KiB` skips the journal: one run wrote 2.6 bytes per byte at 512 KiB and 1.8 at 1 MiB. `1MiB` wrote 4.1 at both.

| After `gc`, at 12+3 with 4 tablets | cc0191a | Staged | Packed |
|---|---|---|---|
| Allocated bytes per byte: 6,000 objects of 4 KiB | 4.05 | 4.04 | 1.285 |
| 3,000 of 20 KiB | 1.63 | 4.02 | 1.267 |
| 800 of 4 KiB to 1 MiB | 1.31 | 1.66 | 1.273 |
| Nodes that read their disk, over 150 cold GETs of 64 KiB to 1 MiB | 9 to 13 | | 1 (88 GETs) or 2 (62) |
| Bytes read per byte in those | 1.14 | | 1.01 |

The last two rows come from `/proc/PID/io`, after the shard files were dropped from the page cache.

## What went wrong

**Hedges fed themselves.** A hedge of a packed read fetches 12 times its bytes. The old rule started one after five times the mean, and a new gateway has no mean. Without any fault, the simulated cohort's read p50 became 4.4 s.
The cells are 120 GET/s of 512 KiB on a cold gateway, at half of its link (`TestHedgesOfPackedReadsDoNotFeedThemselves`).

| Rule for a read that multiplies its bytes | Runs | p99 | Bytes fetched per byte |
|---|---|---|---|
| The input is late. The hedge waits for decode memory even after the input has arrived | 1 | 13.8 s | 2.13 |
| A probe is late too, judged against recent probes. The first samples set the mean, the wait ends with any input, and decoded objects are cached | 5 | 92 to 1,210 ms | 1.04 to 1.61 |
| **And the node is the cause**: it has failed, reports a slow disk, or has answered nothing for 100 ms | 5 | 41 to 47 ms | 1.01 |

The second row was a wrong guess: one decode fills the gateway's link for 50 ms, so the probes are late as well. The price of the third is that the first reads after a rack is cut off wait 100 ms longer,
and that a node whose network is slow by less than 100 ms is waited for. Decoding on storage nodes was not built: their links are no faster than the gateway's, and dividing the work among them multiplies the calls.

**A checkpoint held up the disk.** Staged rows put most of a 32 MiB journal file into one shard, and the checkpoint synced it at once. It now writes back 1 MiB at a time.
With a minimum chunk and no packing, read p99 in the split fell from 69 and 81 ms to 48, and put p99 before it from 185 and 189 ms to 89. The next item changed between those runs too, and the data set shrank by a third.

**The simulator opened the scheduler's window twice.** Packing first seemed to raise read p99 to 110 to 150 ms, and a change of the scheduler was written and dropped.
The simulated disk charged nothing for the slices of a write, and the data set was packed on disks that took no time. Both looked like an SSD, so the window grew to 32 MiB.
A real disk that absorbs writes in its cache could do the same, and only a delayed read shrinks the window. Packing makes those reads 12 times rarer per disk. That was not measured on hardware.

**Early hedges** were limited to chunks under 128 KiB, which would have excluded every staged row. The limit is now 1.5 MiB for the whole read, as it was for twelve chunks.

## Reading a member

A range of a packed object fetches the whole object, at most 1 MiB, because its checksum covers all of it. The alternative, the nodes' block checksums, costs a second seek and would not detect another row's bytes after a rollback of the metadata.
A degraded read fetches only the member's blocks, from one stripe. A reader that fails looks up only its piece, so a move neither restarts a download nor needs a pin.
