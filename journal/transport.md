# The transport between nodes

## Problem

Every stored byte crosses the transport, so its CPU cost bounds a node's throughput. It also needs mutual TLS, cancellation,
and byte counts and limits per traffic class that include all framing.

## Large bursts without receipts

At a cap of 1.25 MB/s each 48 KiB frame needed an offer, a credit and a receipt, and small machines pay per packet. Two tools were used.
`BenchmarkExchange` runs 12 nodes on loopback, with 6 calls each, and reads the kernel's counters. The network of `limiter_test.go` runs the same
pattern in virtual time, without acknowledgements, and gives the use of the cap. The machine's load average was over 100, so CPU times are rough.

### What each change gained

Each row adds to the one above. MTU 60,000, 4 MiB per call, one run each.

| Version | Packets per MiB |
|---|---|
| 48 KiB frames with receipts | 164 |
| Bursts of 232 KiB. `TCP_INFO` tells the sender when a burst has left, in place of the receipt | 59 |
| `TCP_QUICKACK` off before each offer and credit. After a pause Linux had acknowledged every packet | 47 |
| The offer travels with the previous burst, and names the expected wait. No keep-alives on idle connections (under 1) | 39 |
| A receive window of 4 bursts from the start | 38 |

The last gains more on short-lived connections: in a split of 33 nodes, 77 to 68 packets per MiB.

| `BenchmarkExchange`, before and after | Packets per MiB | CPU s/GiB, both ends |
|---|---|---|
| 1.25 MB/s, 4 MiB, MTU 60,000 | 165, 38 | 6.5, 4.1 |
| 1.25 MB/s, 1 MiB, MTU 60,000 | 172, 51 | 7.6, 6.0 |
| 1.25 MB/s, 4 MiB, MTU 1,500 (724 full packets) | 880, 760 | 6.8, 4.6 |
| The same, in units before segmentation offload | 156, 52 | |
| 125 MB/s, 4 MiB, three runs | 32, 29 | 1.66 to 1.75, 1.72 to 1.89 |
| No cap, 4 MiB, three runs | 29, 29 | 1.42 to 1.58, 1.35 to 1.65 |

TLS records were already written and read 256 KiB at a time. Wake-ups fell little (47 to 37 per MiB at 4 MiB, 54 to 60 at 1 MiB): a burst still needs three timers.

A split of 1.5 GiB on 33 local nodes took 47 s and 405 packets per MiB sent, 326 of them above the idle rate, and 80 CPU s/GiB above it. With bursts, build jobs and no polling of
transfers it took 47 s, 245 and 160 packets, and 35 CPU s/GiB (one run each). In traces of 15 s the connections of the conversion class had 68 packets per MiB with payloads of 260 KB,
58 with 460 KB and 49 with 920 KB. The rest is the control class:
the idle cluster alone sends 1,900 packets a second, which is 80 per MiB at this cap, for probes, clock readings and Raft.

### The request as the credit

The plan was that a reader reserves its cap when it asks, and that the source then only paces. To keep the cap in every second, the reader must count the bytes
from the request until a second after they arrive, so the wait in the source's queue is lost to it. Even for one burst at a time that costs 5 points.
It would save the credit's packet, 5 per MiB, because the offer has no packet of its own. A request for more than a second of the cap cannot be bounded at all.

| Variant, 1.25 MB/s, 2 MiB per call | Mean use of the cap, 4 and 10 calls per node | Packets per MiB without acknowledgements |
|---|---|---|
| 48 KiB frames | 80%, 84% | 87 |
| Credit first, then the sender's turn | 75%, 76% | 31 |
| Sender's turn first, 5 bursts per window | 77%, 81% | 31 |
| The same, cutting a burst to as little as a quarter, not a half, to fit the window | 80%, 83% | 36 |
| 7 bursts per window | 79%, 84% | 37 |
| The sender returns a credit that its window cannot take within 50 ms, with the shrinking below | 82%, 84% | 41 |
| A third as the smallest cut, and early offers (chosen) | 79%, 81% | 27 |

A bucket that saved up only 20 ms held one flow of 260 KB payloads at 86% of the cap. With 0.9 bursts it reaches 92%, as before.
A real split of 18 nodes at 3.8 MiB/s took 16.7 to 16.9 s with bursts of 232 KiB, and 16.7 to 17.4 s with 48 KiB.

### Stalled peers

A credit used to be reserved until its connection closed. Five such credits would now fill the window, so credits expire. With half of 6 peers stalled for 20 s,
the others used 68% of the cap before, and over 85% now. The first second of a stall is worse, because each stalled connection wastes one burst:
when half of 16 peers stall for 0.7 s at 7.9 MB/s, the lowest second has about 60% of the cap, where it had over 80%.

Dividing the burst by the number of overdue credits restored most of that, but cost 5 to 10 packets per MiB without any stall. It also feeds itself: on an overloaded
machine all credits are late, and smaller bursts add packets. Charging a quarter of the tokens at the offer and the rest later helped the sender in a stall,
and cost 3 to 4 points of the cap without one. Neither was kept.

### Measuring the cap

`socketrate` took the rate over the shortest window of at least a second. Such a window can hold one more burst than any second does, so it now also reports
the most bytes within a second. At 3.8 MiB/s, with all of a node's sockets counted, Raft included: 96.5 to 100.7% within a second, and 100.5 to 104.2% by the older measure (four runs).
The first release had 96.9% and 98.6% (one run). At 0.64 MiB/s the control class takes both versions to about 120% by the older measure.

### Queueing delay

`Meter.GetQueueingDelay` times the round trip from a credit to its burst. TCP's smoothed round trip was rejected on paper: an offer is acknowledged after 40 ms on an idle link too.

## Second design: frames on pooled TLS connections

An S3 request becomes 13 to 16 calls, and a small call over `net/http` cost three times the CPU of raw TCP. Three transports were built with mutual TLS:
`net/http` (until c90e9cc), frames (7546316, shipped) and gRPC 1.86 (591bd85, in `bench/grpc`, removed afterwards). gRPC had a raw codec,
16 MiB windows, 256 KiB buffers and stream workers.

Four callers, both ends in one process with `GOMAXPROCS=4`, three alternating runs of 0.4 s. The machine's load average was near 200 on 32 cores, so
only CPU time is given, for both ends, and its ranges are wide.

| Transport | 4 KiB: CPU µs per call | 1 MiB: CPU s/GiB |
|---|---|---|
| Raw TCP without TLS, response | 47 (44 to 53) | 0.49 (0.48 to 0.51) |
| gRPC, one connection, response | 174 (160 to 205) | 3.96 (3.92 to 4.20) |
| gRPC, a connection per caller, response | 113 (111 to 114) | 2.48 (2.47 to 2.53) |
| `net/http`, response | 127 (127 to 132) | 1.86 (1.79 to 2.14) |
| `net/http`, request | 150 (145 to 153) | 1.89 (1.86 to 2.22) |
| Frames, response | 73 (54 to 74) | 1.88 (1.59 to 1.96) |
| Frames, request | 65 (58 to 72) | 1.77 (1.70 to 1.80) |

Frames halve the cost of a small call: it is one write and one read at each end, on the caller's goroutine and on the connection's.
The server starts a goroutine to watch for cancellation only when a handler has run for 20 ms.

**The guess that bulk data would get much cheaper was wrong.** A profile at 1 MiB has 43% in AES-GCM (0.77 s/GiB for both ends, where 0.4 was assumed),
37% in system calls and 13% in copies, so HTTP had never been the cost. `crypto/tls` decrypts in its own buffer and cannot
decrypt into the destination. Kernel TLS was not tried: the test machine's kernel does not offer it.

| Variant at 1 MiB, CPU s/GiB | Request | Response |
|---|---|---|
| 256 KiB per system call (shipped) | 1.77 (1.70 to 1.80) | 1.88 (1.59 to 1.96) |
| 128 KiB per system call | 2.02 (1.94 to 2.12) | 1.81 (1.73 to 1.87) |
| 256 KiB per write, and no read-ahead below TLS | 2.01 (1.88 to 2.13) | 1.83 (1.73 to 1.88) |

Larger calls and read-ahead gain about 12% for requests, and nothing measurable for responses. Read-ahead saves system calls but adds a copy.

**Multiplexing** was not built. Raft, the one source of many small messages to the same peer, already batches them on a stream. At 4,000 nodes two
calls rarely wait for the same peer, and gRPC on one connection shows the cost of the hand-offs when there is nothing to batch.

### Connections at 4,000 nodes

| Handshake, one at a time | Wall time, ms | Bytes |
|---|---|---|
| X25519MLKEM768, full | 2.52 (2.42 to 2.56) | 4,088 |
| X25519MLKEM768, resumed | 1.88 (1.86 to 1.90) | 4,788 |
| X25519, full | 2.02 (1.96 to 2.06) | 1,816 |
| X25519, resumed | 1.41 (1.20 to 1.50) | 2,516 |

These come from `BenchmarkHandshake`. The post-quantum share costs 0.5 ms and 2.3 KB. It stays, because backups must remain secret for years and
connections are reused. Resumption saves a quarter of the time and costs 700 bytes for the tickets. The first design could resume only with the peer that it had dialed last:
`crypto/tls` keys sessions by server name, which all nodes share. They are now keyed by address.

A cancelled call used to cost a handshake. Now the caller sends a cancel frame and a goroutine discards the answer.

| Heap and stack of an idle connection after 1 MiB each way, both ends | Bytes |
|---|---|
| `net/http` | 160,352 |
| Frames, with pooled buffers | 130,879 |
| The same, passing one record at a time to `crypto/tls`, whose input buffer otherwise grows | 85,050 |

## The cap at the wire, first version

Token buckets between TLS and the socket limit what a process reads, not what its kernel receives: many senders can fill socket buffers at once.
Bytes queued in a sender's kernel can also leave together. The kernel's counters showed up to 102% of a 5 MiB/s cap; see [load-generator](load-generator.md).

| Option | Result |
|---|---|
| Small socket buffers | Rejected on paper: the excess is the buffer size times the number of connections |
| Credits from a token bucket | Rejected on paper: senders that are delayed use their credits at the same moment |
| Credits, and a window that a frame occupies from before it is sent until 1 s after it has arrived | Chosen. It bounds every window whatever the delays, and loses the share of a second that a frame is in flight |

Both ends wait for their token bucket first and reserve the window last, so that a queue at one end does not occupy the window of the other.

The first version left 0.5% of the cap for bytes that arrive unannounced. The simulated switch of `limiter_test.go` then counted 100.8% of a 2.5 MB/s cap,
because credits, receipts and their packet headers do not shrink with the cap. The headroom gained a fixed 32 KiB. With it the simulation stays under the cap,
also when links stall and release their queues, and averages over 97% of it.

`bench/compare.sh --systems restripe --measure cap`, one run each on 5 cores of a busy machine. It counts all sockets, Raft and probes included.

| Cap per node | Data | Highest 1 s window: sent | Received | Without a wave | Busiest node's bound |
|---|---|---|---|---|---|
| 3.8 MiB/s | 1 GiB | 94.6% | 98.3% | 0.9% | 88.6% |
| 0.08 MiB/s | 64 MiB | 394% | 398% | 43% | 137% |

The second cap is 18 handshakes a second. The likely cause of its excess is handshakes and control traffic, which no credit covers; that was not confirmed.

## First design: HTTP/1.1

### Method

Four callers over loopback, both ends in one process with `GOMAXPROCS=4`, on an AMD EPYC virtual machine shared with other work
(load average about 5 on 32 cores). CPU time covers both ends. All variants ran alternately, three times for 0.8 s.
Cells give the median and the range. The `rpc` rows are `BenchmarkCall` in `internal/rpc`. The others came from a scratch benchmark
that sends the payload and waits for a one-byte reply.

### Options

| Transport | 1 MiB: CPU s/GiB | 1 MiB: MB/s | 4 KiB: thousand calls/s |
|---|---|---|---|
| Raw TCP | 0.43 (0.43 to 0.44) | 9,802 (9,598 to 9,849) | 65.9 (59.8 to 66.2) |
| Raw `crypto/tls` | 1.73 (1.51 to 1.83) | 2,519 (2,484 to 2,848) | 60.4 (53.4 to 62.1) |
| `net/http` HTTP/2 with TLS, default settings | 3.74 (3.55 to 3.91) | 715 (646 to 734) | 12.6 (8.8 to 12.7) |
| `rpc` (HTTP/1.1 with TLS), payload in the request | 1.59 (1.33 to 1.64) | 2,671 (2,583 to 3,213) | 27.6 (24.0 to 30.6) |
| `rpc`, payload in the response | 1.46 (1.29 to 1.62) | 2,929 (2,646 to 3,307) | 34.9 (34.7 to 40.8) |

HTTP/1.1 was chosen at first. For bulk data it costs no more than raw TLS, and less than half of HTTP/2, which also puts all callers on one
connection. A connection per running call lets a class be throttled at the socket without stalling another class.
The price is about half of raw TLS's rate for small calls, and a new handshake after each cancelled call.

### Changes, each on top of the one before

| Version | Request, 1 MiB: CPU s/GiB | Response, 1 MiB: CPU s/GiB | Request, 4 KiB: thousand calls/s | Response, 4 KiB: thousand calls/s |
|---|---|---|---|---|
| `io.MultiReader` payloads, chunked requests | 2.41 (2.13 to 2.54) | 1.96 (1.89 to 1.98) | 25.7 (24.8 to 29.8) | 21.8 (21.1 to 22.3) |
| Payloads of known size | 1.78 (1.69 to 2.06) | 1.93 (1.81 to 1.95) | 29.1 (27.4 to 31.0) | 33.2 (32.3 to 33.5) |
| Batched TLS records | 1.59 (1.33 to 1.64) | 1.46 (1.29 to 1.62) | 27.6 (24.0 to 30.6) | 34.9 (34.7 to 40.8) |

**Payloads of known size** cut the CPU of a large request by 26%. With `Content-Length`, `net/http` no longer frames and flushes every
32 KiB as a chunk. The 52% gain for small responses was not expected. The likely cause is that `io.MultiReader.WriteTo` allocates a 32 KiB buffer
per call, which `net.Buffers` does not. Responses get no declared length, because a handler that fails after its last byte must still be able to abort.

**Batched TLS records** cut the CPU at 1 MiB by a further 11% for requests and 24% for responses. At 4 KiB the ranges show no gain for requests.
`crypto/tls` makes one system call per 16 KiB record. The sender now announces the size of an in-memory payload to the connection
below TLS, which sends up to 256 KiB at a time. A design with an explicit flush was rejected on paper: a flush that blocks outside
`tls.Conn.Write` would also block `Close`, and with it cancellation.

## Headroom for the wave's metadata traffic

With a headroom of 0.5%, the kernel's counters of all of a node's sockets reached 102.2% (sent) and 100.4% (received) of a cap of 5 MiB/s. Raft and the controller's
requests are not in the conversion class, but a wave causes them. The headroom is now 3.5%, which costs 3% of a capped wave's speed. The simulation's
lower bounds on the use of the cap went from 97% and 93% to 94% and 90% with it.
