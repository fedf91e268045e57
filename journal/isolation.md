# Isolation of customers

## Problem

Beside another customer's 64 or 512 connections, a quiet customer's p99 rose from 8 ms to 373 ms or 2.5 s on a gateway of one core.
The [request queue](gateway-overload.md) and the memory pools were each one FIFO.

## Measurements

One gateway with `GOMAXPROCS=1`, pinned to a core, without a read cache, before 9 local nodes. Both customers run `restripe bench run`.
The quiet one sends 50 requests/s open-loop, half gets and half puts of 16 KiB, for 6 s. With 150 requests of each kind, the p99 is about the second slowest.
Other work kept the machine's load average at 100 to 280 on 32 cores, so the gateway got 40 to 90% of its core, and the storage nodes were late too.

| Busy customer | Quiet get, put p99 in ms: FIFO | Fair queue | Fair queue and gate |
|---|---|---|---|
| 512 gets of 4 KiB | 461, 71 | 18, 504 | |
| 512 gets of 64 KiB | 775, 92 | 30, 481 | |
| 512 gets of 1 MiB | 2,300, 153 | 114, 156; 63, 330 | 63, 140 |
| 512 puts of 1 MiB | 99, 4,788 | 94, 167 | |
| 128 gets of 16 MiB | 3,523, 514; 2,617, 325 | 597, 1,315 (512 gets) | 78, 83; 66, 112 |
| 32 puts of 16 MiB | 328, 2,677; 276, 2,320 | 572, 1,602 | 147, 278; 159, 199 |

A second series of single 8 s runs, with the final code and with customers hidden from it, began on an idle machine whose load average then rose to 120. The gateway got 62 to 85% of its core.

| Busy customer | Quiet get, put p99 in ms: FIFO | Final | Busy requests/s: FIFO, final |
|---|---|---|---|
| 512 gets of 64 KiB | 449, 29 | 14, 50 | 1,665, 1,503 |
| 512 gets of 1 MiB | 1,430, 60 | 54, 78 | 361, 371 |
| 512 gets of 16 MiB | 7, 21 (not explained; other runs had over 2,600) | 60, 74 | 41, 40 |
| 512 puts of 64 KiB | 22, 988 | 21, 425 | 596, 603 |
| 512 puts of 1 MiB | 80, 3,533 | 83, 113 | 149, 147 |
| 64 puts of 16 MiB | 345, 4,665 | 148, 191 | 13, 12 |

The median quiet put beside puts of 64 KiB took 15 ms. The cause of its p99 was not traced.

## Options

| Change | Result |
|---|---|
| The next slot goes to the customer that holds the fewest | Equal slot time without estimating costs or keeping a virtual time. A deficit round robin needs a request's cost before it runs, which a GET does not show |
| 4 reserved slots per core, for customers that hold fewer than that | Without them the quiet request waits for the end of another's, up to 2 s. A single customer never takes one, so its behaviour is unchanged |
| Overflow from the longest queue; one waiter per customer in each memory pool | Tested, not measured |
| Wrong guess: that this suffices | A download frees its slot at its first byte, and an upload after 2 s. Hundreds of large transfers then fill the Go scheduler's queue, which every request passes several times |
| A gate of 8 MiB per core in flight to storage nodes, only while two customers share a saturated CPU | Beside gets of 16 MiB, p99 fell from 597 to 114 ms. But the gateway used 48% of its core instead of 62%, and throughput fell by a quarter: transfers queued behind one that was waiting for a node |
| A transfer leaves the gate once the CPU is no longer saturated | Gets of 16 MiB: 30 and 32 a second, against 34 and 33 with the FIFO. Puts: 12 and 13, against 11 and 13. CPU per request was equal within 4% |
| 4 fixed slots per core instead of 8; or a yield before each chunk's MD5 | Single runs at a load average of 200 moved the p99 beside puts by less than the noise. Not kept |
| Not built: small read windows under contention | One window of 16 MiB already saturates a core for a moment, so a single download would lose its parallel reads |
| Not built: keeping the slot during a download | A customer's own small reads would wait behind its large ones, and slots expire |

## Uploads

Beside large uploads the quiet p99 stayed above 100 ms. In the access log every call of a slow request took 80 to 130 ms, to any node, and its time in the queue was mostly near 0.
The Go runtime polls the network only when a core has nothing to run, or else every 10 ms. A reply thus waited for a poll, and then behind the hashing and encoding of up to 8 rows.

| Option | Consequence |
|---|---|
| `runtime.Gosched` between slices | The goroutine stays runnable, so the network is still not polled. This is why the earlier yield gained nothing |
| Sleep between slices | An idle core sleeps for at least 1 ms. Not built |
| Pause uploads while a quiet request runs | The core idles while that request waits for disks. Not built |
| **Each slice waits for a poll**, by signalling an eventfd and parking on it | Uploads get the lowest priority, no core idles, and the poll every 10 ms prevents starvation. One system call per 256 KiB |

Single runs of 5 s, at load averages of 120 to 165. Each cell has the quiet p99 of gets and puts in ms, and the busy customer's requests per second:

| Busy customer | Gate of 8 MiB | And the body is read in slices | And each node's write is a slice, without the gate |
|---|---|---|---|
| 512 puts of 1 MiB | 107, 149; 118 | 33, 66; 105 | 16, 59; 108 |
| 32 puts of 16 MiB | 200, 267; 10 | 62, 93; 11 | 22, 62; 11 |
| 512 puts of 64 KiB, which are not sliced | 29, 88; 381 | | 27, 82; 484 |

The last was kept. The gateway got 47 to 79% of its core, which explains most of the differences in throughput. The slow puts beside those of 64 KiB had waited for the syncs of nodes, and not in the gateway.
Goroutines that wait for a slice count as runnable, or else the request queue would take the CPU for idle and admit every connection.

The final code then ran alternately with a build that hides the customers, three times for 4 or 5 s, at load averages of 60 to 94:

| 512 puts of | Quiet get p99 in ms: FIFO; final | Quiet put p99 in ms: FIFO; final | Busy puts per CPU second of the gateway: FIFO; final |
|---|---|---|---|
| 64 KiB | 37, 39, 28; 26, 38, 203 | 1,065, 1,279, 1,602; 40, 49, 312 | 798, 760, 715; 855, 716, 754 |
| 1 MiB | 82, 80, 158; 9, 13, 23 | 3,342, 3,490, 4,012; 47, 53, 65 | 171, 175, 145; 167, 164, 150 |
| 16 MiB | 6,316, 6,644, 7,135; 28, 20, 23 | 10,945, 10,322, 10,494; 43, 44, 40 | 13.7, 13.4, 13.3; 13.5, 11.2, 12.8 |

The median throughput is within 5%, and the final code also serves the quiet puts in that time. The run with 312 ms was not traced.
Three more runs at load averages of 120 to 230 had put p99s of 59, 65 and 104 ms, against 164, 387 and 221 ms with the gate.
While other work saturated the machine's disk, the quiet put p99 was 0.3 to 45 s with every variant: nodes do not tell customers apart.

## Limits

A limit per gateway is simple, but changes with the number of gateways. An equal share per gateway gives a customer with one connection a fiftieth of its limit.
So gateways report their demand twice a second, and the root's leader answers with max-min fair shares from memory. Without the root, the shares stay.
Waiters reserve no tokens in advance, because a reservation would keep the delay of the small first share.
A request above the rate waits for up to 5 s before it gets `SlowDown`, because clients give up after a few retries.
