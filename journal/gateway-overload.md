# A gateway that never recovered from a backlog

## Problem

On [1,000 machines](scale-machines.md#5-gateways-collapsed), 14 of 19 gateways answered almost nothing until their load stopped. Bounding the dials (`8db0704`) was a guess without a profile, and **it was not enough**.
`BenchmarkGateway` in `test/scale` reproduces the collapse on one machine: 3,960 nodes, 40,000 objects of 48 to 96 KiB, and 300 open-loop requests/s through a one-core gateway that has just started.
With that commit the gateway answered about 20 gets a second, and 6,000 to 7,200 of each window's 9,000 requests timed out.

A profile had 37% of the CPU in handshakes, about 45% in the garbage collector (the two overlap), and over 1,000 nodes being checked for silence. The queue was in the Go scheduler, where every timer sees it.
So each read looked late, and was hedged, probed and checked on new connections. Late answers then missed the 1 s in which a cancelled call keeps its connection.

## Options

Each row adds to the one above. The runs start a gateway without connections, and most pause it for 5 s halfway. They are single runs on a busy machine.
The second set-up has 4 cores and 200 requests/s, behind a link of 400 Mbit/s that charges 2,000 bytes per packet. It carries about 280 gets/s.

| Change | One core, 300 requests/s | Saturated link: gets/s after the pause; descriptors |
|---|---|---|
| None | 20 gets/s, without recovery | About 100; 15,100 |
| Queue requests while goroutines wait for a core. 8 slots per core, each for at most 250 ms | Steady after 17 s; 350 gets/s after the pause | Not run |
| Probe late inputs only beside a hedge; check nodes on client connections | At 200 requests/s, steady after 8 s instead of over 15 s. A second run gave no report within 30 s, with the gateway's CPU not saturated | About 130; 12,800 |
| Queue also at 1,024 running calls; 10 s for a cancelled call's connection | Not run | About 115; 15,800 |
| Slots last 2 s and end with the first response byte; reads and writes queue apart; 512 calls; no check of a node that has delivered its input | Not run | About 130; 14,600 |
| **Concurrency above the fixed slots grows by 50 per core and second, not 2,000** | Steady after 9 s; 500 to 640 gets/s, and steady 5 s after the pause; 5,300 descriptors | About 270, and steady after 12 s; 9,700 |

The two middle designs failed for one reason. A request's load appears only after its tablet call, which the full link delays too, so the whole backlog was admitted before any signal rose.

| Not built | Why |
|---|---|
| A fixed limit on requests or storage calls | Requests that wait for a silent node or an election would hold it, and delay all others |
| Counting tablet calls as future storage calls | The same during an election |
| 503 `SlowDown` for the excess | A healthy gateway must not refuse within the tolerance. Clients that disconnect leave the queue |
| Multiplexing calls on one connection per node | It would save the second connections, but not the hedges and checks, and costs [more CPU per call](transport.md) |

On 18 nodes the queue changed no rate beyond the range of 3 alternating runs. At 4 times the peak load, a gateway's memory fell from 978 MiB to 313 to 362 MiB.
With 4,000 nodes [on 220 machines](scale-machines.md#6-twenty-nodes-per-core-220-machines), no gateway exceeded 12,600 descriptors, even while the storage nodes were overloaded.
