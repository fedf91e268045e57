# The cost and latency of reads

## Problem

At concurrency 32 on 18 processes, GETs of 1 MiB and 16 MiB were 1.8 and 1.6 times as fast as Ceph's, at 0.85 and 0.73 of its CPU time.
At half of the peak rate, the first byte of a 16 MiB object had a p99 of 45 to 69 ms. 256 downloads alone took a gateway to 891 MiB.

`perf` over all server processes put little of the time in the read logic. For 4 KiB: the scheduler 19%, `sysmon` 8%, the collector's
workers 1.9%, SigV4 1.5%, planning 0.7%. For 16 MiB: system calls 45%, AES-GCM 19%, tag verification in the gateway 4%.
A fast path around the planner (at most 1.3%) and a cache of source locations were therefore not built. Nor was one system call for a block
and its checksum page: all of `readBlocks` is 0.6% of a 4 KiB read.

## Throughput

A quiet 32-core AMD EPYC machine, `restripe bench run --concurrency 32`, Zipf keys, warm cache, 12+3, calls in frames on TLS. Each row adds to the one
above. Medians of 6 alternating runs of 1.5 s, with server CPU milliseconds per request in parentheses. The runs of one row differ by
up to 20%, and by 80% with the first, disturbed run, but mostly together, so the order of the rows is more certain than their values.

| Change | 4 KiB, op/s | 1 MiB, MiB/s | 16 MiB, MiB/s | One 1 GiB download, MiB/s |
|---|---|---|---|---|
| Before | 9,677 (1.90) | 2,449 (8.77) | 4,881 (73.2) | |
| GC headroom by allocation rate | 9,924 (1.84) | 2,442 (8.79) | 4,920 (74.3) | |
| `GOMAXPROCS` 2 instead of 8 on nodes without a gateway | 10,211 (1.67) | 2,655 (7.81) | 4,816 (73.6) | 1,513 |
| Verify chunks on arrival (16 MiB, 1 GiB); small reads without the staging copy (4 KiB, 1 MiB) | 10,396 (1.62) | 2,772 (7.37) | 5,186 (68.8) | 1,719 |
| Rejected: `GOMAXPROCS` 16 on gateways, 24 MiB windows | 9,929 (1.74) | 2,737 (7.78) | 5,099 (71.7) | 1,782 |

All rows have the signing key cache, whose gain is below the noise. `GOMAXPROCS` 2 on gateways too lowered the 16 MiB rate by a third or more.

The guess that the collector was a lever for CPU time was wrong. Its tuning stays for memory: with it, 256 downloads took 662 MiB instead of 891.
A download budget of 384 MiB instead of 512, and a headroom of a tenth of the heap instead of a fifth, made that 569.
256 mixed uploads and downloads of 16 MiB still took 1,056 MiB, and 972 to 1,069 with 320 MiB for downloads. The live heap was 870 MB, the sum of the budgets,
so the uploads' small rows went from 256 to 128 MiB too. Both budgets keep their 256 MiB of full rows and windows: with 160 MiB, 11 concurrent downloads of 16 MiB no longer fit, and took pins.

## First byte

A response can start before its last byte is in memory only if its version is pinned, and a pin is a Raft commit. Two runs each on a loaded machine:

| Reads that start with a 1 MiB window and a pin | 16 MiB: CPU ms per request | First byte at 130 requests/s, p99 ms |
|---|---|---|
| Above 4 MiB | 78, 74 | 108, 516 |
| Above 16 MiB, which need the pin anyway (chosen) | 68, 64 | 76, 87 |

The syncs of the pin cost more than the rest of the window. The gain of the small first window for longer reads was not measured by itself.

## Slow nodes

Before, one late read made a gateway avoid a node for 2 s, for reads and writes, and after that client requests waited a hedge delay to find the node slow
again. Now a background probe confirms a late read and renews the suspicion. With 700 reads of 1 MiB per second and no wave, on a machine with a load average of 70, p99 in ms:

| | No fault | A node stopped for 90 of every 100 ms | A node paused |
|---|---|---|---|
| Before | 33, 25 | 37, 28 | 27, 27 |
| With probes | 21, 22 | 36, 20 | 49, 24 |

The noise exceeds the difference. The node led no tablet: a slow leader delays the lookups of its keys, which no hedge of data reads can avoid.

Hedges of whole rows add one chunk. A hedge of part of one chunk reads 12 times its size, which can feed an overload and had no memory bound.
Those reads now share 96 MiB, and a hedge that finds no room waits for the late input instead, for up to 500 ms.
