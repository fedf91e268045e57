# Does a split raise read p99?

## Question

In the [site run](time-breakdown.md) a split had a read p99 of 159 ms, and the baseline before it 68. Is that the wave, the links that any traffic would load, or the drift of the machines?
And what do a cold cache, slow disks and a rack's loss at the highest load do to the wave? One machine cannot say, because its nodes share cores and have no links.
The cap, the 30 nodes and the cores are per machine, so a quarter of the site answers it: 33 storage machines in 33 racks, 14 metadata servers and 4 gateways.

## Method

`bench/site/run.py paired`, on 1a46b929's metadata servers and dca6aa2b's other nodes, with 172 GiB, 1,120 requests a second and no packing. Periods of 15 s come in triples of random order:
the split runs; it is paused; it is paused while each machine receives 232 KiB bursts of bare TCP at 13 MB/s. The first 5 s of a period, and the time until `convert pause` has returned, do not count.
All machines derive the order from their clocks. The first attempt ended at its first pause, which timed out ([F1095](bugs/f1095-pause-waits-for-the-pacer.md)).

## Result

| Mode | Periods | GET p50, p99 of the median gateway | GET p99 / nearest pause | LIST p99 | Bare TCP p99 | Busy CPU: metadata, storage |
|---|---|---|---|---|---|---|
| Pause | 9 | 15, 66 | | 36 | 44 | 37, 17% |
| Bursts of bare TCP | 10 | 15, 54 | 1.03 | 31 | 52 | 38, 21% |
| Split, at 13.0 MB/s of 15 | 10 | 15, 52 | **1.22** | 28 | 58 | 43, 40% |

The pooled p99 is lower in the split than in the pauses, which shows how little a pooled figure says here. It follows the gateway's own steal time in every mode:
one gateway had 173, 208 and 87 ms in a pause, a split and bursts in a row, at 16 to 37% of steal time, and 35 to 46 ms later at 3 to 6%. The ratio is therefore the median over all gateways and periods.
The gateway without steal time had 22 to 27 ms in the pauses, and 27 to 32 in the split.

So most of the site run's factor of 2.3 was drift, packing and the stall at the start. The bytes on the links cost 3%, so smaller bursts or a pacing rate cannot gain more, and the pacer is unchanged.
The other 19% come from the nodes: a storage machine spent 0.7 cores on 13 MB/s, where bare TCP needs 0.1.

## The broker's calls

A profile of 60 nodes put 19% of their CPU time into calls to their host's broker, without the broker's own part, and four fifths of that into `TryReserve`.
All members that found the window full got the same retry time, one of them won, and the others asked again. The broker now adds the bytes of the members that were refused earlier, so each gets a time of its own.
It still admits whatever fits, so the cap's argument and the messages are unchanged. `TestWaitingMembersRetryInTurn` fails without it.

Half of the machines ran each version for 40 s of one split without clients, and then the halves were swapped:

| | Cores per machine: before, after | Local KB/s; 280 when idle | Received MB/s |
|---|---|---|---|
| Machines with odd numbers | 1.09, 0.85 | 790, 555 | 12.8, 12.9 |
| With even numbers | 1.05, 0.86 | 800, 555 | 13.0, 12.9 |

The rest is spread over wake-ups and system calls of 30 processes (the scheduler has 21%, handshakes 6%, the probe 6%). Encryption has 2%.

## A rack's loss at the limits

The same cluster then had all of this at once, from the start of a split of 159 GiB:

- 2,240 requests a second, the load of the whole site. The metadata servers were busy or stolen for 76% of the time.
- The page cache of all storage machines dropped every 5 s.
- One machine's 30 nodes on 150 disk operations a second in all, another's on 400 and 20 MiB/s, and a third behind 200 Mbit/s and 30 ms.
- A rack cut off at second 60; a drain, a rebalance, two metadata backups and `gc --wait`.

| | Result |
|---|---|
| Requests | 1.4 million, none refused or wrong. The histories were linearizable, and 182,610 objects were read back without the rack |
| GET p50, p99 of the median gateway | 36, 356 ms, against 16, 118 before the split. The slowest request took 3.5 s. The slowest 1% of the reads spent two thirds of their time in the metadata |
| Bytes of the split | 1.003 times the minimum |
| Tolerance of 3 restored | 4.5 to 5.5 minutes after the loss |
| `status`, backup, drain, rebalance | 0.5 s in the median and 1.6 at most, with 5 of 160 incomplete; 2 s; 2 s and 9 s to start |
| The split | 639 s. It was at 89% after 390 s and at 98% after 576, and ended 45 s after the disks' limits were lifted |

**The tail was the machine with 5 operations a second per node,** a twentieth of a hard disk ([F1096](bugs/f1096-steps-time-out-on-a-very-slow-disk.md)). About 280 transfers were queued on it, so inspections, punches and reservations exceeded their timeouts, and up to 464 volumes counted as blocked.
`status` named its disks, and the work kept advancing. But `node drain --wait` gave up after 570 s on one such volume; the drain itself finished later.
Whether the split would have ended at that speed is unknown. `gc` kept sending rows to that machine.

While the root replaced its lost member, calls that carried its previous lineage were refused once, as designed. `status` then showed about 50 failed sweeps with that cause, which reads like a split brain.
Its warning about packing outlasted its cause by at least 2 minutes.
