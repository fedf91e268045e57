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
- **A storage machine has finished** at 99.5% of its bytes, and a metadata server at its last step. A merge sends nothing, so there the samples that retirements read count. In `gc` the storage machines never finish, because the clients' PUTs are packed too.
- **A storage machine's state** is the first that holds for any of its 30 nodes: waiting for its own cap, a handshake's turn, its disk, or a peer. Background packing counts too, which is why a merge waits for a cap.
- **A metadata server's sample** is divided among the states of its workers.

## The first table

4688b040. The hypervisor took 15% of the mean machine's time, and up to 59%. Bare TCP carried 96 MB/s on the median machine and 1 on the slowest, and disks wrote 265 MB/s.

| Phase | Took, s | Cap's limit: mean, busiest | Hardware: network, disk, storage CPU, metadata CPU | Took / limit | Storage machines done: 50, 90, 100% | Metadata servers done |
|---|---|---|---|---|---|---|
| Split of 186 GiB | 163 | 68, 78 | 10, 2, 33, 16 | 2.4 | 90, 93, 97 | 93, 97, 154 |
| Split, no cap | 146 | | 11, 2, 12, 11 | 12 | 85, 137, 141 | 16, 21, 144 |
| Merge | 125 | | 0, 0, 7, 9 | 14 | 92, 119, 121 | 18, 29, 125 |
| Merge, no cap | 68 | | 0, 0, 4, 7 | 11 | 66, 66, 68 | 9, 26, 67 |
| Split through a rack loss | 210 | 75, 89 | 12, 2, 44, 30 | 2.8 | 182, 191, 193 | 157, 172, 207 |
| Its repair | 88 | 17, 39 | 8, 0, 20, 16 | 4.5 | 72, 80, 87 | 61, 84, 88 |
| `gc` | over 600 | 83, 342 | 13, 2, 41, 33 | over 7 | | 159, 445, over 600 |

Shares of the time in %, until 90% had finished:

| Phase | Storage: CPU, stolen, disk | Sending, of the cap | Waiting for: own cap, handshake, disk, peer, a job | Metadata: CPU, stolen, disk | Waiting for: budget, pacing, commit, builders, other calls, a job |
|---|---|---|---|---|---|
| Split | 41, 14, 15 | 71 | 96, 0, 0, 3, 0 | 45, 15, 13 | 4, 4, 1, 88, 1, 3 |
| Split, no cap | 22, 16, 8 | 5 of the link | 0, 0, 6, 11, **83** | 48, 16, 17 | 23, 0, 2, 41, 6, 28 |
| Merge | 19, 14, 6 | 0 | 26, 3, 1, 17, 52 | 48, 16, 18 | 21, 37, 1, 18, 3, 20 |
| Merge, no cap | 19, 16, 8 | 0 | 0, 0, 3, 3, 94 | 47, 15, 17 | 36, 0, 2, 5, 3, 54 |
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

The probe itself had a fault. Its answers, 0.4 MB/s in bursts, counted as control traffic, for which the cap leaves twice as much room. The steady 83% of the cap in this run is probably 2 points too low. It now uses the class `local`.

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

8078af88, on other machines of the same sizes. The hypervisor took 17% of the mean machine's time, and up to 70%. Bare TCP carried 88 MB/s on the median machine, and disks wrote 261 MB/s.
The changes are builders on all hosts, fewer turns of the budget per volume, steal time discounted in the budget and [the pacer](split-duration.md#steal-time-in-the-links-delay), and lookups that avoid a slow leader.
One run of each version does not separate them from each other, or from the machines.

| Phase | Took, s (before) | Cap's limit: mean, busiest | Hardware: network, disk, storage CPU, metadata CPU | Took / limit | Storage machines done: 50, 90, 100% | Metadata servers done |
|---|---|---|---|---|---|---|
| Split of 178 GiB | 89 (163) | 64, 75 | 10, 1, 24, 9 | 1.4 | 81, 83, 84 | 83, 85, 85 |
| Split, no cap | 23 (146) | | 11, 2, 6, 4 | 2.1 | 12, 14, 16 | 14, 15, 20 |
| Merge | 38 (125) | | 0, 0, 3, 6 | 6.7 | 37, 38, 38 | 19, 29, 38 |
| Merge, no cap | 11 (68) | | 0, 0, 1, 3 | 3.7 | 9, 10, 10 | 4, 7, 9 |
| Split through a rack loss | 129 (210) | 68, 80 | 11, 2, 34, 23 | 1.9 | 122, 126, 128 | 126, 128, 128 |
| Its repair | 42 (88) | 15, 36 | 7, 0, 12, 9 | 2.8 | 38, 40, 42 | 39, 40, 42 |
| `gc` | 194 (over 600) | 76, 115 | 12, 2, 24, 15 | 2.5 | | 82, 141, 189 |

| Phase | Storage: CPU, stolen, disk | Sending, of the cap | Waiting for: own cap, handshake, disk, peer, a job | Metadata: CPU, stolen, disk | Waiting for: budget, pacing, commit, builders, other calls, a job |
|---|---|---|---|---|---|
| Split | 38, 17, 17 | 77 | 96, 1, 0, 2, 0 | 41, 18, 15 | 0, 5, 0, 89, 1, 4 |
| Split, no cap | 47, 14, 30 | 50 of the link | 0, 0, 43, 46, 11 | 49, 12, 17 | 4, 0, 2, 73, 8, 13 |
| Merge | 20, 19, 9 | 0 | 28, 5, 2, 9, 55 | 46, 15, 18 | 1, **56**, 2, 11, 4, 25 |
| Merge, no cap | 22, 20, 18 | 0 | 0, 0, 11, 2, 87 | 59, 14, 21 | 18, 0, 20, 3, 26, 33 |
| Rack loss | 36, 17, 15 | 54 | 87, 2, 0, 10, 1 | 46, 15, 15 | 0, 6, 1, 85, 4, 4 |
| Its repair | 38, 17, 16 | 37 | 79, 4, 1, 16, 0 | 49, 14, 16 | 0, 3, 1, 81, 11, 3 |
| `gc` | 24, 18, 8 | 40 | 55, 12, 1, 8, 25 | 40, 15, 11 | 0, 0, 1, 59, 2, 37 |

| Phase, p50 and p99 in ms | GET | GET p99 of each gateway | LIST | PUT | Bare TCP |
|---|---|---|---|---|---|
| No background work | 19, 61 | 54, 144, 41, 1,090, 48, 62, 60, 394 | 9, 33 | 49, 283 | 7, 60 |
| `gc` | 16, 110 | 88, 125, 75, 975, 80, 94, 268, 294 | 8, 52 | 60, 793 | 7, 79 |
| No background work | 15, 68 | 52, 83, 47, 95, 51, 67, 167, 70 | 7, 23 | 45, 231 | 6, 49 |
| Split | 19, 159 | 108, 191, 136, 174, 96, 144, 718, 314 | 10, 55 | 78, 616 | 8, 99 |
| Merge | 19, 83 | 67, 95, 58, 99, 53, 70, 142, 233 | 11, 38 | 70, 469 | 9, 55 |
| Split, no cap | 16, 240 | 203, 307, 185, 332, 189, 259, 220, 448 | 8, 38 | 82, 1,287 | 7, 221 |
| Merge, no cap | 21, 106 | 102, 130, 80, 113, 85, 84, 109, 629 | 11, 69 | 100, 940 | 9, 65 |
| Rack loss | 16, 137 | 88, 143, 92, 172, 104, 130, 299, 533 | 10, 47 | 74, 595 | 8, 91 |

Nothing was refused or wrong in these phases, the histories were linearizable, and 169,436 objects were read back without the rack. The load then rose in steps of 15 s, with a request timeout of 5 s:

| Load | Answered per second | Refused or timed out, in the whole step | GET p50, p99 | Gateways' CPU, busy or stolen |
|---|---|---|---|---|
| 2 times | 4,481 | 0 | 28, 130 | 70% |
| 3 times | 6,531 | 3,275, on one gateway | 34, 265 | 79% |
| 4 times | 8,709 | 69 | 41, 301 | 81% |
| 6 times | 11,956 | 16,654 | 4,521, 5,865 | 89% |
| Once, 10 s later | 2,111 | 0 | 11, 47 | 44% |

### Worse than before

- **A split raises read p99 by a larger factor:** 2.3 instead of 1.55, although to 159 ms instead of 195. Bare TCP doubled in it too, from 49 to 99 ms, and had not in the first run.
  The pacer's discount may be a cause, since machines with 60 to 70% steal time now keep a share of 0.91 instead of 0.76. The median gateway's steal time also rose from 4 to 12% between the two phases. This was not separated.
- Leaders changed 1.6 times per tablet instead of 1.1, and one tablet's 17 times.

### What stands in the way

| Gap | Why the last are last, or what limits | Measurement | Untried |
|---|---|---|---|
| A split reaches 72% of its cap, and 85% while steady | The strict cap at both ends, and more work on some hosts | Hosts wait for their own cap in 96% of the samples. The busiest needs 75 s, and 90% finish within 1 s of the last. [No variant](#the-steady-rate-of-a-capped-split) gained | Credits that name the time of their use |
| Without the cap it takes twice the limit | The tunnel, and then waiting for others | 100 to 109 MB/s per machine for 8 s, above the 88 of the bare TCP test, which thus understates the limit. The last 7 s send nothing | |
| A merge takes 7 times its limit | Waiting: retirements are paced on purpose | All commits but 5% are done after 5 s. The last servers have 2.2 times the steps, and wait for the pacer in 83% of the tail. Unpaced, it takes 11 s, at a read p99 of 106 instead of 83 ms | |
| Repair takes 2.8 times the mean's limit | More work: the ring concentrates it on a few racks | The busiest machine needs 36 of the 42 s at its cap | Sources chosen by the load of their racks |
| The wave through a rack loss | The fault. Volumes with a lost slot wait for the repair delay of 30 s and their repair | Conversion falls to 9% of its cap at second 84, and ends 18 s after the repair | |
| `gc` takes 2.5 times its limit | More work in a few tablets, whose passes run one after another | Half of the servers finish at 82 s. The last one's running moves fall from 210 to 2, and then rise to 72 again | Overlapping passes |
| Read p99 is over 50 ms | Slower machines, now on the data path | GET p99 is 1.0 to 1.6 times that of one bare TCP transfer, and LIST's is 23 to 69 ms. No machine is the slowest call of more than an eighth of the slowest reads | A run on physical machines |
| PUTs of 2 to 3.4 s | Not traced | All gateways, 2 to 3 s after the start of `gc`. One gateway each also had such a PUT in the three splits | |
| 9 of 289 calls of `status` are incomplete | Slower machines, and the fault | Each lacks nodes or voters that answered late. Two fell between the rack's loss and its detection | |

## The third table

Question: do the new rack order of the ring, the volumes that open without the root and the cancelled moves of `gc` remove the tails of the second table and its slow PUTs, and does the [paired ratio](paired-read-latency.md) hold at full size and through a rack's loss?
The rack order acts only from 1,320 nodes on, and the stall came from 132 tablets asking one root, so a smaller cluster cannot say.

82636d54, on other machines of the same sizes. **They were faster than those of the second table:** bare TCP carried 240 MB/s on the median machine instead of 88, the hypervisor took 8% instead of 17%, and disks wrote 324 MB/s.
So the latencies and the uncapped phases do not measure the changes. The capped durations and their limits mostly do. One gateway lost 58% of its time to the hypervisor throughout.
The commit precedes the fixes of F763 to F765, F1120 and F1121, which change repair and the pacer. The rising load was not repeated.

| Phase | Took, s (before) | Cap's limit: mean, busiest | Hardware: network, disk, storage CPU, metadata CPU | Took / limit | Storage machines done: 50, 90, 100% | Metadata servers done |
|---|---|---|---|---|---|---|
| Split of 176 GiB | 77 (89) | 63, 70 | 6, 1, 20, 9 | 1.2 | 74, 75, 76 | 75, 76, 76 |
| Split, no cap | 15 (23) | | 7, 1, 5, 3 | 2.2 | 9, 10, 10 | 10, 11, 14 |
| Merge | 35 (38) | | 0, 0, 2, 5 | 6.9 | 34, 35, 35 | 16, 21, 34 |
| Merge, no cap | 10, 12 and 11 (11) | | 0, 0, 1, 2 | 4.4 | 9, 10, 10 | 3, 5, 9 |
| Split through a rack loss | 106 (129) | 66, 73 | 7, 1, 28, 19 | 1.6 | 101, 102, 104 | 100, 104, 105 |
| Its repair | 26 (42) | 13, 18 | 4, 0, 9, 7 | 2.1 | 21, 24, 26 | 21, 26, 26 |
| `gc`, which moved 33 GiB | 74 (194) | 45, 57 | 5, 1, 13, 10 | 1.6 | 61, 63, 72 | 61, 66, 70 |

| Phase | Storage: CPU, stolen, disk | Sending, of the cap | Waiting for: own cap, handshake, disk, peer, a job | Metadata: CPU, stolen, disk | Waiting for: budget, pacing, commit, builders, other calls, a job |
|---|---|---|---|---|---|
| Split | 34, 8, 5 | 84 | 98, 0, 0, 1, 0 | 41, 8, 5 | 0, 5, 0, 91, 0, 3 |
| Split, no cap | 56, 9, 22 | 69 of the link | 0, 0, 47, 45, 9 | 48, 7, 8 | 4, 0, 3, 72, 6, 16 |
| Merge | 17, 6, 4 | 0 | 28, 5, 1, 10, 56 | 46, 10, 8 | 1, **65**, 2, 12, 3, 18 |
| Merge, no cap | 18, 7, 9 | 0 | 0, 0, 6, 1, 92 | 57, 11, 10 | 17, 0, 24, 1, 18, 40 |
| Rack loss | 35, 7, 6 | 65 | 95, 1, 0, 3, 0 | 45, 8, 6 | 0, 8, 1, 85, 2, 4 |
| Its repair | 41, 8, 7 | 52 | 93, 3, 0, 4, 0 | 51, 11, 8 | 1, 7, 2, 82, 6, 3 |
| `gc` | 28, 5, 4 | 71 | 80, 5, 1, 11, 4 | 43, 7, 5 | 2, 0, 2, 84, 2, 10 |

| Phase, p50 and p99 in ms | GET | GET p99 of each gateway | LIST | PUT | Slowest PUT | Bare TCP |
|---|---|---|---|---|---|---|
| No background work | 12, 31 | 256, 24, 25, 27, 28, 53, 35, 49 | 6, 20 | 25, 94 | | 5, 21 |
| `gc` | 11, 112 | 404, 91, 113, 142, 111, 171, 88, 90 | 6, 94 | 28, 654 | 1,814 | 4, 21 |
| No background work | 11, 34 | 146, 50, 27, 32, 26, 47, 28, 37 | 6, 16 | 22, 82 | | 4, 24 |
| Split | 12, 44 | 292, 45, 36, 48, 34, 52, 38, 42 | 6, 20 | 28, 143 | 793 | 5, 27 |
| Merge | 10, 38 | 132, 36, 34, 40, 36, 44, 32, 42 | 5, 25 | 27, 154 | 471 | 4, 23 |
| Split, no cap | 15, 266 | 276, 285, 213, 270, 203, 261, 210, 273 | 6, 29 | 60, 640 | | 6, 219 |
| Merge, no cap | 12, 78 | 151, 75, 64, 71, 81, 108, 59, 80 | 6, 59 | 36, 408 | | 4, 32 |
| Rack loss | 11, 51 | 217, 50, 37, 55, 37, 55, 38, 52 | 6, 24 | 31, 195 | 862 | 4, 32 |

The third uncapped merge, which followed a cancelled split, had a GET p99 of 256 ms.

| Paired periods | Periods: split, pause | GET p99: split, pause | Median ratio to the nearest pause |
|---|---|---|---|
| No fault | 3, 3 | 43, 34 | 1.24; bursts of bare TCP 1.14 |
| Through the loss of a second rack, and its repair | 4, 4 | 78, 55 | **1.54** |

Nothing was refused or wrong, the histories were linearizable, and 191,599 objects were read back without both racks. The capped splits sent 1.008 and 1.002 times the minimum.

### What stands in the way now

| Gap | Why the last are last, or what limits | Measurement | Untried |
|---|---|---|---|
| Repair takes 2.1 times its limit | More work on some hosts, and a start and end of 8 s | The busiest host needs 18 s at its cap, 1.4 times the mean instead of 2.4. Hosts wait for their own cap in 93% of the samples, at 52% of it on average | A run with F1120's builders; a longer repair, in which the fixed part vanishes |
| Read p99 is 1.5 times that of the pauses after a rack's loss | Not traced. LIST is unaffected, so it is on the data path | After the repair had ended, one split period had 39 to 73 ms on the seven good gateways, and the next pause 28 to 42. The last period also had 14% of steal time on the metadata servers | More periods; a profile of the storage nodes in them |
| The first 4 s of `gc` set its p99 | Waiting for the metadata servers, which seal and audit all open volumes at once | GET and LIST p99 are 390 and 367 ms in those seconds, and GET's 27 to 42 ms in every later 4 s | Pacing the seals gained nothing locally ([the stall](start-stall.md)) |
| A split reaches 82% of its cap, and 87% while steady | The strict cap at both ends | Hosts wait for their own cap in 98% of the samples, and all finish within 2 s | Credits that name the time of their use |
| A merge takes 7 times its limit | Its pacing, which is intended | The last servers have 2.8 times the steps, and wait for the pacer in 95% of the tail | |
| One PUT of `bench check` took 2.9 s | Not traced. It began with the first paired split, when two tablets had an election | No other request took over 1.9 s | |
| 14 elections without a fault or a handover | Not traced. All fell into the first paired run | None in the phases before the first rack's loss | |
| 3 of 346 calls of `status` are incomplete | Two fell into the phase with the rack's loss | The slowest took 1.8 s | |

## The main job against earlier versions

Alternating runs on 32 idle virtual cores, with 6f1dac10 as the new version. `bench/compare.sh --measure conversion` is uncapped, with 4 GiB and a cold cache. The host delayed two of the baseline's runs by over 100 CPU seconds.

| | 86112b7 | New | 275d141b | New |
|---|---|---|---|---|
| Merge, GiB/s | 11.0, 8.6, 6.1, 8.5 | 4.5, 10.8, 9.7, 9.5 | 10.2, 9.3, 10.5 | 11.5, 8.2, 10.9 |
| Split, GiB/s | 2.85, 1.63, 1.87, 2.47 | 2.60, 2.92, 2.95, 3.08 | 3.25, 3.20, 3.34 | 3.24, 3.12, 3.19 |
| Its CPU s/GiB | 3.7, 5.9, 5.4, 4.0 | 3.8, 3.4, 3.3, 3.2 | 3.4, 3.1, 3.0 | 3.2, 3.2, 3.0 |
| Capped split of 4.7 GiB, s; the caps allow 15.1 | | | 25.9, 25.7, 25.8 | 23.0, 22.2, 22.6 |
| CPU ms per PUT of 4 KiB | | | 4.5, 4.7, 4.1 | 4.2, 4.4, 3.9 |
| Per DELETE | | | 1.6, 1.3, 1.4 | 1.7, 1.5, 1.3 |
| Per GET | | | 1.26, 1.21, 1.26 | 1.82, 1.85, 1.81 |

The uncapped conversions are unchanged since 275d141b, and against the baseline only the split's median lies above its range. The GETs lasted only 0.2 s, and [their difference did not repeat](request-regressions.md) with 50,000 of them.
