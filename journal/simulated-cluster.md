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
