# One cap for the disks of a host

## Problem

`deploy` gave each of 30 disks a thirtieth of its host's link. A drain ran at 10 MB/s beside 29 idle disks. A wave lost too: a node that is a source in 3 volumes
instead of 2 sets the duration, while its host's link is half idle. The host's total must stay under its cap in every second, through partitions, pauses and changes of leader.

## Options

| Option | Verdict |
|---|---|
| The root leases shares through its probes | Not built. A change takes three probes, and a host that is cut off from the root loses its shares |
| A limiter in shared memory | Not built. It needs no calls, but a directory that all units and containers of a host share, and a lock-free window across processes |
| A broker on the host leases rates every 200 ms, by use and queue length | Built and dropped, see below |
| **A broker on the host admits each burst** | Chosen |

In both built designs each node owns its part and lends it for a limited time, so the broker needs no election: two brokers divide the parts between them.
A promise counts from the broker's timestamp that the node echoes, so a report that waited in a paused broker's socket is worthless instead of dangerous.

Simulated splits, one run each, in seconds. The last row is the bytes divided by the sum of the caps.

| | 10 hosts of 4 nodes, 1.25 MB/s each | 5 of 12, 1 MB/s | 8 of 30, 0.25 MB/s |
|---|---|---|---|
| A cap per node | 19.6 | | 58.0 |
| Leased rates | 15.1 | 34.1 | 46.5 |
| With a third or four times the weight of the queue | | 38.3, 32.7 | |
| With twice the batches, or buckets of 300 ms | | 33.8, 34.9 | |
| **Each burst** | 10.6 to 11.9 | 24.9 | 36.0 |
| At the sum of the caps | 6.6 | 20.0 | 27.8 |

Wrong guess: that demand changes slowly. A node's transfers come and go within a second, and a rate that has been leased for the next second cannot be used by another.
The members held all of the link and used 65 to 70% of it. With one queue per host, saturated links carry about 91% of their caps.

The price is two local calls per burst at each end, about 650 a second on a host at its cap in both directions. They have a class of their own, `local`, so they do not count as control traffic.
A sender cannot know its wait in the host's queue, so it offers a burst after its turn, and not with the previous one. That costs a packet per burst.

## The pace and the batches

The scheduler's share multiplies the host's cap divided by its busy nodes. A share of the node's own part would jump thirtyfold at 100%, and one of the whole link would not slow 30 busy nodes.

Batches are sized for a node's own part, 448 KiB at least, which a hard disk reads at about 30 MB/s. A node doubles them while full ones take under 250 ms.
Sizing them by the broker's figure was rejected on paper: all nodes of an idle host would start with the largest, and a pause would wait 20 s for them. This change has no measurement of its own.

## Real processes

`bench/host-cap.py`, one run at a load average of about 200. The host has 30 disks and 400 Mbit/s, and the counters are those of its interface.

| | Steady share of the host's cap | Highest over 1 to 2 s |
|---|---|---|
| Drain of one disk | 90.2% | 92.0% |
| Split with one busy disk, through a partition, a pause of each metadata server, and a pause of the 29 other disks | 42.7% | 91.7% |
