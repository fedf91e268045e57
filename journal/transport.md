# The transport between nodes

## Problem

Every stored byte crosses the transport, so its CPU cost bounds a node's throughput. It also needs mutual TLS, cancellation,
and byte counts and limits per traffic class that include all framing.

## Method

Four callers over loopback, both ends in one process with `GOMAXPROCS=4`, on an AMD EPYC virtual machine shared with other work
(load average about 5 on 32 cores). CPU time covers both ends. All variants ran alternately, three times for 0.8 s.
Cells give the median and the range. The `rpc` rows are `BenchmarkCall` in `internal/rpc`. The others came from a scratch benchmark
that sends the payload and waits for a one-byte reply.

## Options

| Transport | 1 MiB: CPU s/GiB | 1 MiB: MB/s | 4 KiB: thousand calls/s |
|---|---|---|---|
| Raw TCP | 0.43 (0.43 to 0.44) | 9,802 (9,598 to 9,849) | 65.9 (59.8 to 66.2) |
| Raw `crypto/tls` | 1.73 (1.51 to 1.83) | 2,519 (2,484 to 2,848) | 60.4 (53.4 to 62.1) |
| `net/http` HTTP/2 with TLS, default settings | 3.74 (3.55 to 3.91) | 715 (646 to 734) | 12.6 (8.8 to 12.7) |
| `rpc` (HTTP/1.1 with TLS), payload in the request | 1.59 (1.33 to 1.64) | 2,671 (2,583 to 3,213) | 27.6 (24.0 to 30.6) |
| `rpc`, payload in the response | 1.46 (1.29 to 1.62) | 2,929 (2,646 to 3,307) | 34.9 (34.7 to 40.8) |

gRPC was not measured.

HTTP/1.1 was chosen. For bulk data it costs no more than raw TLS, and less than half of HTTP/2, which also puts all callers on one
connection. A connection per running call lets a class be throttled at the socket without stalling another class.
The price is about half of raw TLS's rate for small calls, and a new handshake after each cancelled call.

## Changes, each on top of the one before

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

## Not done

- Requests are still copied once, through a 32 KiB buffer. Writing the caller's slices directly would hold the revocation lock during a
  blocked socket write, so a cancelled call could not return its buffer.
- Receiving is unchanged. A larger read buffer below TLS would save system calls, but would cost memory on every idle connection.
- Raw TCP is 3.4 to 3.7 times cheaper at 1 MiB. Kernel TLS might close part of that gap; `crypto/tls` does not offer it.
