# A gateway of 4,000 nodes: collections, packets and the queue

## Problem

In the [site run](site-run.md) a gateway counted 35,000 TCP segments a second for 280 requests, and some gateways queued reads for seconds at 38% of their CPU.
The guesses were a wasteful protocol and too few slots. Both were wrong. The profile showed a third cause, which nobody had guessed.

## The segments are the tunnel's

`ss` gave the counters of a gateway's own sockets, with 3,960 nodes, the site's mix of 280 requests a second, unpacked objects and an MTU of 60,000:

| Peer | Segments per second, sent and received |
|---|---|
| Storage nodes | 2,690 |
| Metadata servers | 820 |
| The client; twice that if it runs on the same machine | 1,400 |

That is 6,300 a second, or 22 per request. On the site's machines, bare TCP alone counted one segment per 2.2 KB, at the same MTU: 105,000 a second for 115 MB/s each way.
So `/proc/net/snmp` presumably includes the packets of the tunnel. A gateway's 64 MB/s then give 29,000, which is the rest. Nothing was changed.

## The queue follows the processors

A gateway's queue admits few requests while its process is short of CPU. The 38% had left out the time that the hypervisor took, which was another 57% on that machine.
At three times the load:

| Busy and stolen share of a gateway's machine | 70% | 81 and 82% | 90 to 93%, five gateways |
|---|---|---|---|
| Mean number of waiting requests | 0 | 131 and 23 | 470 to 930 |

More slots would only move that wait into the scheduler, which [has collapsed a gateway before](gateway-overload.md). The lever is the CPU time per request.

## Collections

The gateway's profile had 25% of its CPU time in the garbage collector's marking, and the root's leader 16%. Another 4% checked the spare connections.
A gateway keeps 8,000 connections, which make most of a live heap of 150 MB, with 63 MB that the collector has to scan. The headroom was at most 48 MiB whatever a collection cost,
so one ran about every second, and took 100 to 190 ms of CPU.

| Option | Verdict |
|---|---|
| Less state per connection | Not built. Most of it belongs to `crypto/tls` |
| One spare connection per node instead of two | Not built. It halves the cost, and makes overlapping reads wait for a handshake |
| `GOGC=100` | Not built. It would also double the buffers, which cost nothing to mark |
| **The headroom grows with the bytes to scan, up to five times** | Kept. A process with under 12 MiB of them is unchanged |

`BenchmarkConnectedGateway`, 30 s at 280 requests a second, alternately on an idle 32-vCPU machine. Only the headroom differs, in all processes.

| | Before | After |
|---|---|---|
| Collections | 11, 10, 12 | 4, 3, 4 |
| CPU seconds of the gateway | 15.3, 15.6, 16.1 | 14.7, 15.2, 13.7 |
| Its peak memory, MiB | 250, 250, 248 | 357, 391, 356 |
| GET p50, ms | 3.0, 3.3, 3.3 | 3.2, 3.4, 3.0 |
| GET p99, ms | 38, 30, 32 | 36, 38, 36 |

**It saves 6% of the CPU time for 110 MiB, and no latency.** The guess that collections set the p99 was not confirmed. Each rack's 120 nodes share one process here, which may hide the gateway's part.
The change stays because CPU is what limits a gateway of the site, where marking had a larger share than here. A process can take up to 192 MiB more than before.

On an overloaded machine, with listings of a hashed bucket, two alternating pairs of profiles gave:

| Share of the gateway's CPU time | Before | After |
|---|---|---|
| Marking, with assists | 17.6 and 16.1% | 3.8 and 3.8%, and assists too small to be listed |
| Spare connections, which are now checked once per pass instead of twice | 3.1 and 2.8% | 1.3 and 1.4% |
| Allocated MiB in 20 s; `MergePages` now allocates its result once | 656 and 631 | 548 and 564 |

Their total CPU time differed by less than the noise.
