# A simulated cluster

## Problem

Every collapse in [scale-machines](scale-machines.md) needed tens to hundreds of machines to appear, and each fix was measured once, together with others.
Loopback hides the cost of packets, no hard disk was available, and latency on a shared machine is noise.

## Design

The real nodes run in one synctest bubble. `server.RunOnNetwork` takes an `rpc.Network` beside its file systems, so TLS, HTTP, Raft and Pebble all run unchanged,
and the operating system's sockets pass through no new layer. `internal/devtools/simulation` has the models.

| Model | What it charges |
|---|---|
| Machine | One FIFO processor for all its nodes: 0.15 ms per packet on each side, 10 ns per byte and 1.5 ms per handshake. A FIFO link in each direction |
| TCP | Opening, closing, quick and delayed acknowledgements, fixed windows, retransmission after a cut, and the user timeout |
| Disk | 150 MB/s and a mean seek of 12 ms, or an SSD. Contiguous files, sorted writeback, and a seek to the file system's log per sync. Only new writes are cached |

**Mutexes.** In synctest a goroutine that waits for a mutex keeps the clock from advancing, and crypto/tls, net/http and Pebble hold mutexes during I/O.

| Option | Verdict |
|---|---|
| Replace the product's mutexes by channels | It cannot fix the libraries, and every later mutex would be a hang |
| Build with an overlay of the runtime | It recompiles the standard library and all dependencies for each test run |
| Mark the waits for mutexes as idle in the runtime's table, through `go:linkname` | Chosen: 20 lines and one more link. It needs `-checklinkname=0`, so the simulator is a command behind a build tag. A Go release that renames these internals breaks its build, not the product's |

**Faults.** A goroutine cannot be suspended, so a paused process blocks at its next use of a socket or a file, and a killed one does so forever.

**Speed.** The first version spent 15% of its time in the runtime's timer heap, which each `Timer.Reset` to an earlier time scans. Events now fall on ticks of 0.1 ms, with a new timer each.
A virtual second of 40 nodes takes about one real second, mostly to copy, encrypt and hash real bytes. Memory limits the data to a few GiB.

## Calibration

All simulated figures here are for the first release's engine. Only the cost of a packet was fitted.

| | Real, or the earlier queueing model | Simulated |
|---|---|---|
| Processor of a storage machine in a split at 3.5 MB/s | 35% on 40 machines, 58% on 198 | 26 to 30% on 10 and 33 |
| The same without a wave | 9%; 17% | 3% |
| Packets per MiB at a cap of 1.25 MB/s | 218 to 306 | 196 |
| Read p99 without a wave; in a split | 28; 37 ms on 40 machines | 21; 21 ms on 33 |
| Network bytes / minimum: no fault; rack loss; 4 leader kills and 4 pauses | 1.01; 1.08; 1.8 | 1.02; 1.15 to 1.18; 1.90 |
| Hard disk at the mean load: busy time and read p99 without a wave | 40%, 64 ms (modelled) | 22%, 121 to 134 ms in 55 gets |
| Hard disk: split; repair | 5.5; 21 MB/s (modelled) | 3.5; 12 MB/s |

So counts and collapses carry over, and **latency does not**: the simulator has no noisy neighbours, no garbage collection and no cost for a call's own computation.
Timers are never late, so the scheduler's and the health table's measurement of starvation gets no input, and they see overload through the network alone.
The hard disks are less busy than in the model, because a short run ends before the journal's checkpoints.

Wrong guesses: the first disk model cached only unsynced bytes, so each client write also read its checksum page from the disk, which doubled the clients' disk time.
Disk completions first waited behind the packets of an overloaded processor, and nodes then reported failed disks.

## The first release's engine and the new one

One run each unless a range is given. "Down" and "lost" count nodes without a fault. The first release's engine is `d169d6c`, and the new one `5dd1d3f`, or `b341e60` for the last four rows. The ranges of the new p99 include that commit.

| Scenario | First release | New |
|---|---|---|
| `overstated-link` | 56 to 76 requests refused, 41 nodes down, 1.8 to 2.5 times the bytes, 68 to 100 s, read p99 10 s | None refused or down, 1.02, 22 s, p99 0.4 to 0.7 s |
| `crowded` | 114 to 117 refused, 114 to 119 down, 0 to 32 lost, 100 s, p99 9 to 11 s | None refused or down, 39 s, p99 0.1 to 0.6 s |
| `kills-and-pauses`: network; read / minimum | 1.9 to 2.1; 2.5 to 2.8 | 1.015; 1.013 |
| `rack-loss-many-volumes`: the same; duration | 1.15 to 1.21; 1.25 to 1.31; 35 s | 1.02; 1.07 to 1.08; 49 to 53 s |
| `cohort-rack-loss`: the same | 1.155; 1.21; 72 s | 1.031; 1.036; 70 s |
| `split`: packets per MiB; processor; duration | 192; 30%; 13 s | 63; 13%; 19 s |
| `cohort`: the same | 190; 26%; 27 s | 67; 16%; 26 s |
| `crowded-slow` | 79 refused, 120 down, 84 s | None refused or down, 18 s, p99 0.9 s |
| `hard-disk-split`: per disk; read p99 | 3.5 MB/s; 130 ms | 36 MB/s; 67 ms |
| `hard-disk-repair` | 12 MB/s; 99 ms | 44 MB/s; 76 ms |

What is still missed:

- **Hard disks stay below 50 MB/s.** In the steady part they are 70 to 85% busy, with runs of 4 MiB that clients interrupt. About 20 volumes load 18 disks unevenly, and memory allows no more.
- **A rack loss can cost more than 1.05.** In `rack-loss` all 31 volumes are being built at the cut, and each lost builder or target costs 1 to 2%. Over 9 runs the network bytes were 1.011 to 1.054,
  once above the bound, and the reads 1.018 to 1.083. So the test uses 92 volumes, where 11 runs sent 1.010 to 1.038. There the reads were 1.05 to 1.10, for [a cause that was found later](repair-start.md#bytes-after-a-rack-loss).
- **A short wave is slower than before,** because of the slow start and the tail.
- A builder that is cut off never reports its last bytes, so a wave's written bytes can show 0.95 of the minimum. The simulator therefore also counts bytes on the wire.

## What each change gained

Each row compares two neighbouring runs on the main branch, between which other commits also landed. The models of the page cache and of acknowledgements changed in between, so compare only within a row.

| Change | Effect |
|---|---|
| Bursts without receipts (`3665117`), with the first disk scheduler and health table | `split`: 192 to 103 packets per MiB. Hard-disk split: 2.7 to 7.3 MB/s. Both overloads **no longer ended** |
| The pacer, witnesses and kept epochs (`f1b5580`) | No gain yet: `kills-and-pauses` stayed at 1.91, and the overloads still did not end |
| Builds as jobs (`f8d9b1c`) | `kills-and-pauses`: 1.91 to 1.018. `split`: 106 to 92 packets per MiB, and 23 to 15% of the processor. Hard disks: 6.9 to 11 MB/s in a split, and 9.6 to 15 in a repair |
| One sync per sliced write (`5f0506c`) | Hard-disk split: 11 to 24 MB/s |
| Fewer probes of slow peers ([health table](health.md)) | Pings had grown to 470 a second beside 50 reads, and kept the processors busy without any conversion. `overstated-link`: from 5 lost nodes and 44% in 100 s to none and 43 s |
| A conversion survives a repair (`9230afc`) | `rack-loss`: from 1.12 to between 1.01 and 1.05 |
| Steps spaced by the duration of audits (`33bc142`), and the commits around it | `overstated-link`: p99 5.5 to 0.55 s. `split`: 77 to 60 packets per MiB |
| Adjacent transfers in the order of the disk (`beca175`) | Hard-disk repair: 36 to 41 MB/s. The split stayed at 36 |
| The pacer also starts on link traffic (`5dd1d3f`) | An idle target had stayed at a sixteenth of its cap for 32 s. `cohort-rack-loss`: 99 to 70 s |
