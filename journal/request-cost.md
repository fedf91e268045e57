# The CPU time of puts and gets outside the tablets

## Problem

Requests of 9f8698c take 3 to 11 times their estimated roofline in CPU time, and a wave competes for that time. The targets
were half of that time at every size, and twice Ceph's rate. This file covers the gateway, `rpc` and the storage node.

## Method

`bench/request-cost.py`, 18 nodes, concurrency 32. Unless stated, figures are from a quiet 32-vCPU AMD EPYC virtual machine,
one per run. Two errors of the first measurements were worth more than most changes:

- **A short load measures first touches.** Page faults, handshakes and the zeros with which a journal grows were 10% of a
  large put, and vanish in a second load. The script therefore runs each load twice. On a new virtual machine the first
  touch of the page cache also takes up to 41% of a large put (230 to 290 ms instead of 145), in any version.
- **A put of 512 KiB does not write 5.3 times its size.** It writes 1.75 times into shards, and as much into journals.
  The rest was the growth of 18 journals to 64 MiB each, which recurs only after a sweep.

The profiles are flat. Percent of the servers' samples before the changes, on a busy Intel machine:

| | Put 4 KiB | Put 1 MiB | Put 16 MiB | Get 4 KiB | Get 1 MiB | Get 16 MiB |
|---|---|---|---|---|---|---|
| Tablets, Pebble and CBOR | 41 | 20 | 14 | 27 | 10 | 8 |
| Scheduler and monitor thread | 15 | 14 | 10 | 16 | 11 | 6 |
| Sockets | 6 | 8 | 11 | 9 | 19 | 25 |
| AES-GCM | 1 | 6 | 9 | 1 | 15 | 21 |
| TLS and `rpc`, with their copies | 6 | 9 | 9 | 9 | 18 | 19 |
| MD5 | 0 | 12 | 24 | | | |
| Checksums and parity | 0 | 4 | 8 | 0 | 2 | 6 |
| File reads, writes and syncs | 6 | 8 | 9 | 1 | 5 | 7 |
| Allocation, collection and stacks | 12 | 7 | 4 | 14 | 8 | 3 |

## The monitor thread

A count of context switches by stack showed that Go's `sysmon` makes 39 to 49% of them. Any system call wakes it in an idle
process, and it then sleeps 20 µs at a time, which the default timer slack extends to 70. The slack was changed on one running cluster.
Cells are server CPU ms per request in three runs.

| Timer slack | Get 4 KiB | Put 4 KiB | Get 1 MiB | Open loop of 4 KiB at 1,500/s |
|---|---|---|---|---|
| Default | 1.22, 1.16, 1.19 | 5.31, 5.95, 5.56 | 6.00, 6.10, 6.13 | 3.42, 3.52, 3.57 |
| 150 µs for all threads | 1.11, 1.08, 1.11 | 5.46, 6.03, 6.48 | 5.91, 5.68, 6.09 | 3.33, 3.45, 3.21 |
| 300 µs for all threads | 1.08, 1.03, 1.05 | 6.87, 5.60, 5.65 | 5.74, 5.58, 5.71 | 3.11, 3.14, 3.15 |
| **1 ms for `sysmon` only** | 1.08, 1.06, 1.06 | 5.36, 4.94, 4.98 | 5.51, 5.53, 5.55 | 3.14, 3.15, 3.02 |

The last row saves a tenth, and raised the rate of 1 MiB gets from 3,200 to 3,550 to 3,710. The open loop's p99 was 5.9 to 7.7 ms against 5.8 to 6.4.

It needs `CAP_SYS_NICE`, because Linux has no call that sets the slack of another thread without it. The unit grants it and filters
the system calls that it would otherwise allow. The ways without it were worse:

| Option | Why not |
|---|---|
| One slack for all threads, from the service manager | Timers fire later, and the control budget reads late timers as load |
| The same, and each worker resets its own | Threads that `sysmon` starts inherit its slack, and nothing runs on a new thread first |
| `GODEBUG=schedtrace`, with which `sysmon` never sleeps and so is never woken | 14% of a 1 MiB put at concurrency 8, in one run. But an idle process wakes 100 times a second, and a cold read keeps its processor for up to 20 ms |
| Cached reads as raw system calls with `RWF_NOWAIT` | On paper: a kernel may start readahead in such a call, and a raw call on a hung disk stops the garbage collector |

## Reservations

Puts of 16 MiB used 9 of 32 cores, and the guess was that the disk limited them. **That was wrong.** The access log had 400 to 500 ms
per put, of which storage nodes took 32 to 43. At the default volume size each full row needs a reservation, a tablet committed
those one at a time, and gateways first waited up to 200 ms for a call that had no blocks to share.

| | Puts of 16 MiB per second, two loads in each of three runs | Storage phase, ms |
|---|---|---|
| One commit per reservation | 60, 64; 69, 72; 63, 67 | 32 to 43 |
| **Concurrent reservations share a commit** | 104, 68; 92, 72; 80, 86 | 123 to 167 |

The disk is now the limit. Larger reservations were rejected on paper: their unused blocks make volumes sparse. So was one
range per batch, which would send all of its rows to one volume.

## Smaller changes

Each is below the noise of a run, so the figures are the shares of the profile that they address.

| Change | Share |
|---|---|
| One read of a payload returns all buffered TLS records, so progress is recorded once per 256 KiB | 3% of a large get |
| A journal batch is one write with `O_DSYNC`, instead of a write and a sync | One of two blocking calls per batch; 1% of a small put |
| A download's header and small body are one packet, and TLS records leave four at a time | 2% of a small get; HTTPS cost 12% more than HTTP |
| A repeated task creates its context when it first runs | 1% of small requests |
| Packing reads members in place | 2 to 4% of packing |
| A whole copy takes its ETag from its source | A quarter of a large copy |

## What gained nothing

| Option | Result |
|---|---|
| `minio/md5-simd` | Puts of 16 MiB took 168, 156 and 151 ms against 229, 146 and 150. At 350 MB/s a gateway rarely hashes three bodies at once, and below that the library is scalar, with a copy and a hand-off per 32 KiB |
| Profile-guided optimization | Gets of 4 KiB took 1.28, 1.21 and 1.17 ms against 1.22, 1.21 and 1.18, and no size gained more than the noise. It doubles a cold build |
| Huge pages for the heap, and for the text too | At most 4%: 1.19, 1.16 and 1.16 ms for the same gets |
| Fewer pins for gets of 16 MiB, by the bytes being fetched (85d65b3) | Most gets were still pinned. Reverted |
| The same by a limit of 8 early starts a second | 69, 69 and 74 ms against 70, 65 and 65. The pins are 8% of the profile; a whole window that is verified at once probably loses as much in the CPU cache |

## Other operations

Server CPU ms per operation before the changes, from boto3 at concurrency 8 on a busy machine, one run.

| 8 MiB | Put | With CRC32 | Signed | Part | Copy | Get | Of a multipart object | Range | Put by HTTPS | Get by HTTPS |
|---|---|---|---|---|---|---|---|---|---|---|
| | 91 | 86 | 108 | 83 | 110 | 39 | 39 | 36 | 91 | 43 |

| 4 KiB | Put | Versioned put | Copy | Get | Range | Head | Delete | One of 1,000 deletes |
|---|---|---|---|---|---|---|---|---|
| | 7.5 | 8.3 | 11.9 | 2.9 | 2.8 | 2.5 | 7.2 | 0.32 |

None costs much more than its parts. The avoidable work was the MD5 of a copy and the system calls of HTTPS.

## Result

[Performance](earlier-performance.md#puts-and-gets) has the medians, which include the changes of the tablets. The rates are of 6e1532a, and the CPU times of 8f3e287.
Every rate target was missed, and the CPU target for all but small deletes.

- Half of a large get is below its roofline. Its work per byte is 78% of 63 ms, and half of 9f8698c is 36 ms. Only a faster
  AES-GCM or kernel TLS would lower that, and neither `crypto/tls` nor this kernel has one.
- MD5, AES-GCM, sockets and copies, checksums and files were 68% of a large put of 150 ms, or about 100 ms. Half of 9f8698c is 86.
- **Shared reservations barely show in the final rate**: 1,268 MiB/s against 1,253, and 77 puts a second against 69 in the
  run of CPU times. Loads of 1 to 2 GiB last about a second, and the disk is slower after the first few GiB of any run.
- Puts of 1 MiB were slower beside Ceph, after `fio`, and equal without it: 545 against 545.
- [Traced later](request-regressions.md): the higher p99 of puts in the open loop, and the 30% lower rate of deleting and collecting small objects.
  The latter precedes the tablet batching and the shared reservations: b42d6ee had 1,460 to 1,600 a second beside 1,550 to 1,750 for 6d15f5d. That host was too busy to compare p99.
