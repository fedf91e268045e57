# Where the time of the site run goes

## Question

Two [site runs](site-run.md) gave durations, and left the causes of their tails unknown. How far is each phase from what this hardware allows, what do the machines wait for, and why are the last ones last?
What breaks first without the cap, and under a rising client load? One machine cannot say: 3,960 nodes with these clients need about 100 cores, and it has neither 132 links with a cap each nor machines of unequal speed.

## Method

`bench/site/run.py`, at [full size](../docs/reference/scaling.md): 3,960 storage nodes on 132 machines of 3 cores, 33 metadata servers of 2, and 8 gateways of 4, with 2,240 requests a second.
The machines are virtual, their network is a tunnel in user space, and their speeds differ by a factor of 2 or more. The page cache is warm. Each table is one run.

| Option for measuring the waits | Verdict |
|---|---|
| A timer around each wait in the product | Rejected. It finds only the waits that were expected, and the control budget was not among the candidates for the tails |
| **A probe on each machine samples the goroutine stacks and counters of its nodes every 2 s** | Chosen. It needs no change of the product, and the stacks can be classified after the run |

- **The cap's limit** is the bytes that a machine has sent, divided by its cap: 15 MB/s, or 45 for repair. The busiest machine counts its busier direction.
- **The hardware's limits** divide the same bytes by the bare TCP rate between all idle storage machines at once, and the written bytes by a disk's rate with syncs. The CPU limits are the core-seconds above the first baseline,
  divided by the cores that it leaves idle. They take the present cost per byte and step as given, so a better program could beat them.
- **A storage machine has finished** at 99.5% of its bytes, and a metadata server at its last step. In `gc` the storage machines never finish, because the clients' PUTs are packed too.
- **A storage machine's state** is the first that holds for any of its 30 nodes: waiting for its own cap, a handshake's turn, its disk, or a peer. Background packing counts too, which is why a merge waits for a cap.
- **A metadata server's sample** is divided among the states of its workers.

## The first table

4688b040. The hypervisor took 15% of the mean machine's time, and up to 59%. Bare TCP carried 96 MB/s on the median machine and 1 on the slowest, and disks wrote 265 MB/s.

| Phase | Took, s | Cap's limit: mean, busiest | Hardware: network, disk, storage CPU, metadata CPU | Took / limit | Storage machines done: 50, 90, 100% | Metadata servers done |
|---|---|---|---|---|---|---|
| Split of 186 GiB | 166 | 68, 78 | 10, 2, 33, 16 | 2.5 | 92, 95, 98 | 95, 99, 156 |
| Split, no cap | 148 | | 11, 2, 12, 11 | 12 | 86, 138, 142 | 17, 22, 145 |
| Merge | 128 | | 0, 0, 7, 9 | 15 | 92, 120, 126 | 5, 22, 121 |
| Merge, no cap | 70 | | 0, 0, 4, 7 | 11 | 66, 68, 68 | 9, 26, 67 |
| Split through a rack loss | 212 | 75, 89 | 12, 2, 44, 31 | 2.8 | 184, 192, 194 | 157, 172, 208 |
| Its repair, from second 68 | 88 | 17, 39 | 8, 0, 24, 20 | 3.7 | 72, 80, 87 | 61, 84, 88 |
| `gc` | over 600 | 82, 341 | 12, 2, 41, 33 | over 7 | | 159, 445, over 600 |

Shares of the time in %, until 90% had finished:

| Phase | Storage: CPU, stolen, disk | Sending, of the cap | Waiting for: own cap, handshake, disk, peer, a job | Metadata: CPU, stolen, disk | Waiting for: budget, pacing, commit, builders, other calls, a job |
|---|---|---|---|---|---|
| Split | 41, 14, 15 | 71 | 96, 0, 0, 3, 0 | 45, 15, 13 | 4, 4, 1, 88, 1, 3 |
| Split, no cap | 22, 16, 8 | 5 of the link | 0, 0, 6, 11, **83** | 48, 16, 17 | 23, 0, 2, 41, 6, 28 |
| Merge | 19, 14, 6 | 0 | 26, 3, 1, 17, 52 | 49, 15, 19 | 24, 47, 2, 10, 3, 15 |
| Merge, no cap | 19, 16, 8 | 0 | 0, 0, 3, 3, 94 | 47, 15, 16 | 36, 0, 3, 5, 3, 54 |
| Rack loss | 34, 17, 14 | 39 | 72, 3, 1, 18, 6 | 47, 17, 15 | 6, 3, 1, 79, 2, 9 |
| Its repair | 35, 17, 14 | 21 | 71, 4, 1, 23, 1 | 48, 18, 16 | 8, 0, 1, 80, 3, 7 |
| `gc` | 21, 14, 5 | 14 | 30, 5, 1, 31, 33 | 41, 16, 12 | 3, 0, 1, 62, 2, 32 |

p50 and p99 in ms, of the median gateway:

| Phase | GET | LIST | PUT | Bare TCP |
|---|---|---|---|---|
| No background work, twice | 33, 224; 24, 126 | 18, 197; 13, 121 | 64, 363; 49, 238 | 11, 76; 9, 70 |
| `gc` | 26, 252 | 15, 261 | 56, 516 | 9, 64 |
| Split; without the cap | 28, 195; 32, 225 | 15, 200; 19, 199 | 61, 445; 75, 599 | 9, 75; 12, 110 |
| Merge; without the cap | 27, 164; 29, 198 | 17, 158; 18, 215 | 64, 337; 77, 563 | 10, 68; 11, 82 |
| Rack loss | 32, 311 | 20, 288 | 90, 725 | 11, 118 |
| Twice the load, without the rack | 40, 273 | 26, 239 | 83, 417 | |
| Three times | **1,642, 2,185** | 134, 930 | 227, 865 | |

No request was refused or wrong, and the histories were linearizable. The read-back of all objects was omitted from this run.

### Why the last ones were last

| Phase | Cause | Evidence |
|---|---|---|
| Every wave | Two metadata servers waited for the [control budget](control-budget.md), whose rate sat at its floor of 8 turns a second. One was slower, and one had more work | Without the cap they spent 98% of the tail in `WaitForTurn`, at 3 to 4 steps a second. One lost 45% of its time to the hypervisor. The other led a tablet with 251 volumes, where the median has 10 |
| `gc` | More work on a few hosts. A tablet preferred 30 consecutive nodes by name as its builders, which is one host and one cap | Hosts built 2 to 64 rows at once. The busiest received 13 MB/s with 500 calls waiting for a handshake's turn, while the median sent 1 MB/s from the third minute on |
| Repair | More work. The ring gives two racks nearly all volumes of the lost one | They sent 42 MB/s, which is their cap, and the racks on the far side of the ring nothing |
| Slow reads | Slower machines | The slowest 1% spent 170 to 270 ms in the metadata, and in the capped waves three servers were the slowest call of 60% of them |
| Three times the load | The gateways' processors | Five of eight were busy or stolen for 90 to 93% of the time, with hundreds of requests waiting for admission. The first reading blamed that queue, because it overlooked the steal time |

Wrong guesses: the earlier journals blamed the split's tail on volumes that wait for a seal, and the duration of `gc` on a node's own cap. The disks and the pacer limit nothing: it allowed 97 to 100% of the caps.
In its first 8 s the split without a cap sent 81 MB/s per machine, 85% of bare TCP.

The probe itself had a fault. Its answers, 0.4 MB/s in bursts, counted as control traffic, for which the cap leaves twice as much room. The steady 83% of the cap in this run is therefore too low. It now uses the class `local`.

## The steady rate of a capped split

In the steady part, receivers took 12.4 of 15 MB/s with 30 to 90 transfers queued for their windows. A receiver counts a burst from its credit on, and about five bursts per host then waited for the sender's own window.
Simulated splits on 12 hosts of 12 nodes with that cap, one run each but the first:

| Variant | Steady share of the cap | Peak | Packets per MiB |
|---|---|---|---|
| As it is | 87.5%, 88.8% | 98% | 54 |
| Bursts of half the size | 88.7% | 98% | 66 |
| Senders' turns 4% slower, so that they queue before their credit | 85.5% | 98% | 54 |
| 7% slower | 86.9% | 98% | 54 |
| No window at the sender, which breaks the cap | 91.6% | 118% | 53 |

Hosts whose senders were saturated still ran a batch on nearly every node, because the limit of 8 transfers per node is hardly reached on 30 nodes. On 10 simulated hosts of 30, limits of 8, 5 and 3 gave 87, 87 and 86%.

Nothing was kept. The promise that no second exceeds the cap at either end costs about 4 points at the sender alone, and no variant within it gained more than the noise.

## The second table

Question: with the changes that the first table has prompted, are the tails gone, and what limits each phase next? Only the same size has the unequal tablets and the stalled machines that caused them.
