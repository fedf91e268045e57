# Waves on 42 to 1,000 machines

The set-up and the results are in [the last section](#set-up-and-results). All runs here are of the first release or earlier; [the cohort run](cohort-run.md) has the later ones. This entry has the bottlenecks in the order met. Every figure is from one run.
A packet costs these machines about 0.3 ms of their one core, because it passes a tunnel in user space, so they expose per-packet and per-connection costs that loopback hides.

## 1. The first split collapsed (42 machines, `d9eae9a`)

With 1 Gbit/s configured, the split had not finished after 7 minutes. It had sent 3.0 times the minimum, and read p99 was 2.5 to 4.1 s.
The storage machines had no idle time at 2,000 packets/s and 5 MB/s. Checks of waiting transfers timed out, pieces failed, and their bytes moved again.

| Source of packets | Change (`a8daedb`) |
|---|---|
| A frame was 1/160 of the cap and costs four packets, so the packet rate did not fall with the cap | Frames of up to 48 KiB at low caps |
| Each transfer that waited for its turn checked its peer every second, on a connection of its own | A check only after 3 s without a frame |
| Each call over 2 s had its link probed, and a capped transfer always takes that long | Long calls do not count |

With all three, and the link set to 400 Mbit/s (about the slowest machine's), the machines moved 4.4 MB/s at 900 packets/s and 40 to 60% idle, and the split sent 1.012 times the minimum.
The changes were not measured one at a time, nor again at 1 Gbit/s. Larger frames have a price below a cap of 7.9 MB/s: shares are less even, and a stall of half the peers leaves 62 to 66% of the cap
in use instead of 80%. The limiter's tests of those two bounds now run at that cap.

## 2. The first seconds of a wave

Read p99 was 500 to 1,000 ms for 2 to 3 s, while every node dialed its peers. Pacing the handshakes of capped transfers (`0eef5c7`) and the starts of builds (`746be5b`), together with the
[paced seals](wave-latency.md) and the new placement, brought the worst second to 116 ms, and the merge's p99 from 157 to 30 ms.

## 3. Metadata servers (270 machines, `746be5b` plus the new placement)

36 tablets on 9 servers built 2,000 volumes at once. Each build committed, reread its record and renewed 3 leases every second: 8,000 packets/s and 60 to 70% of 4 cores per server.
Halving the cap left that unchanged, and p99 at 58 to 69 ms. Pacing per tablet also let a merge start 240 volumes/s, with a p99 of 150 to 190 ms.
`0384dc7` paces per process, and limits a tablet to 10 checkpoints a second. On 1,000 machines the merge's p99 was no higher than without a wave. The checkpoints' gain was not measured alone.

Reservations of 4 MiB per shard also used up 128 MiB volumes almost empty: light writes raised the count from 2,173 to 4,612. Short rows now reserve at most 1/64 of a volume.

## 4. The run on 1,000 machines

It ran `0384dc7` plus the then unmerged versions of `6b75e88`, `708b76e` and `2f8c5d9`, the same binary as the last run on 42 machines. All 4,000 nodes were up within a minute of their start.

| Event | Observation |
|---|---|
| Load through 24 gateways | Four gateway machines lost their links to hundreds of peers, as the test network itself reported, and their puts got 503. They were destroyed, and their 16 nodes repaired. A fifth gateway was too slow and got no more clients |
| A second load after a pause | Most gateways got 503s again, while the network reported silent peers. It closes a tunnel after 30 idle seconds. At a sixth of the concurrency, with the tunnels kept open, no put failed |
| Data | 1,008,533 objects in complete data sets, 471 GiB of them in 1 MiB chunks. The loads that were cut short added about 30 GiB |
| Cap | Interface counters of 918 machines for 12 s, against 5.0 MB/s: at most 4.88 MB/s received in any second. 168 machines sent more, up to 5.72 MB/s, but that includes the reads of `bench check`. So the sending cap is not shown here. On 42 machines without clients the peaks were 4.62 and 4.78 |
| Split, second 97 | A rack of 30 machines with one metadata server was destroyed; `status` showed it within about 10 s. Two more metadata servers were killed and restarted. One further machine was lost by accident |
| Tolerance | It fell to 0 at times and was never negative in the samples. `status` took 0.7 to 7.7 s, with the start of its JSON reader |
| Bytes | 1.17 (network), 1.22 (read) and 1.10 (written) times the minimum. Lost targets and killed leaders repeat work, and a volume lasts only seconds here |
| Read-back | 40,233 large and 721,300 small objects, none wrong or missing. The machines' time ran out during the other 247,000 |
| Histories | 19 checks with 358,000 requests were linearizable. 5,129 requests were refused |

## 5. Gateways collapsed

Two gateways in the split, and twelve more from the rack loss on, answered almost nothing for 8 minutes. All 14 logged `too many open files` at a limit of 20,000, and reached 0.8 to 1.4 GiB.
They recovered when the open-loop load stopped. Their own storage nodes flapped meanwhile, so `wait healthy` did not return until then.

No profile was taken, so the cause is inferred. The idle pool held 4,096 connections for 4,000 nodes, so any second connection evicted a first one. A slow gateway then saw every dial as lost
and started more, and checked the nodes of each late read on further connections. In a unit test with 4,000 peers and dials of 4 s, the old pool starts 20,000 dials.
`8db0704` keeps 10,000 idle connections, and allows one dial per peer and class while 512 are running: at most 4,512 in that test. That did not cure it; a [request queue](gateway-overload.md) did.

Rehearsing on 270 machines did not reveal this, because 1,080 nodes fit the pool.

## 6. Twenty nodes per core (220 machines)

The aim was to test gateways against 4,000 nodes on few enough machines that the test network keeps its tunnels open. The gateways held. But 20 nodes have 5 times the frames,
handshakes and checks of 4 at the same total cap, so the storage machines saturated, and that exposed the builds.

A rehearsal on 10 machines first moved 1.39 times the minimum without a fault. Two handovers for balance had waited 15 s for pieces that took longer. They now wait 2 minutes, and the next split moved 1.04 times.

Each new version below began with a kill and restart of all nodes. After the first of those, the cluster was healthy within 45 s.

| Version | Work | Result |
|---|---|---|
| `3cf84ba` | Split | **No progress.** After 414 s it had sent 1.97 times the minimum and converted 30 MiB. Checks timed out from second 13 on, nodes counted as down, and each metadata server lost about 100 leaderships. Each loss discarded its pieces. Read p50 was over 30 s |
| `6aac8cc` on that: one transfer per 40 KB/s of cap, and lower minimum rates of frames and dials | Split | Finished in 233 s without a refusal |
| The same | Split and a rack's repair, at 10% and 15% | Collapsed 6 s after the repair began, with the median machine at 92% of its core. A gateway answered about 25 gets a second |
| When a quarter of the probes take 250 ms, only idle nodes admit pieces. Not committed | The same | A machine still sent 4.5 MB/s, and reads waited 1 to 14 s |
| Instead, halve the rate of pieces (`d445577`) | The same | p99 0.8 to 3.7 s for 5 minutes, and then a collapse. The slowest machines counted as lost, at `--repair-delay 30s`, and the backlog rose from 1,393 to 4,372 volumes |
| At 1/16 of the probes, with the minimum rates restored (`12f6a28`), and `--repair-delay 3m` | The same | The backlog fell to 1 volume in 11 minutes, and the split finished. In 5 to 6% of the seconds p99 was over 1 s |

The last row changed three things at once. The lower minimum rates had to go, because with them a node's sockets carried up to 1.57 times a cap of 100 KB/s.
So **no split has run from its start at this size with the present constants**. The second split took 30 minutes across those versions, and sent 2.8 times the minimum; repair sent 360 GB to write 9.6 GB.

The test network lost a gateway machine and two storage machines during the fifth row, and two more at the end, so the later refusals were beyond the tolerance of one rack. The histories of the third and fourth rows,
and of the end of the fifth, were discarded unchecked. The others were linearizable.

Not built: a back-off that remembers the rate at which it last met congestion, or that starts low. Audits also wait behind the repairs of their tablet, so `status` showed a tolerance of 0 for data that had lost one shard.

## Set-up and results

Each machine ran 4 storage nodes, [deployed from a host list](../docs/guide/install.md#deploy-on-separate-hosts) in 33 racks, with `--link-bandwidth 400Mbit`: a cap of 1.25 MB/s per node.
Storage machines had one virtual core, which their tunnelled network also uses: they carry 460 to 1,270 Mbit/s, and their speed varies by a factor of 2.
Those that also served metadata or S3 had 4 cores. Volumes were 128 MiB, and the basis `nested`.

The data was 12 MiB objects and 48 to 256 KiB objects, from `restripe bench load`. On each gateway, `bench run --rate 150 --mix get:90,put:7,delete:3` sent
Zipf traffic to the small objects, and `bench check` recorded histories of overwrites and deletes through three gateways. Each column is one run.

| | 42 machines | 270 machines | 1,000 machines |
|---|---|---|---|
| Storage nodes; metadata servers; gateways; tablets | 168; 7; 2; 4 | 1,080; 9; 6; 36 | 4,000; 28; 24 (19 with clients); 64 |
| Data; narrow stripes | 30 GiB; 80,000 | 162 GiB; 265,000 | 638 GiB; over 2 million |
| Round trip of the network in the split: p50, p99 | 2.3, 8.6 ms | 3.1, 13 ms | 2.2, 10 ms; 30 to 50 ms after 30 idle seconds |
| Read p99 without a wave, by gateway | 23 to 29 ms | 29 to 47 ms | 52 to 882 ms, median 101 |
| Merge; read p99 in it | 11 s; 31 to 32 ms | 11 s; 144 to 174 ms | 82 s; 46 to 107 ms |
| Steady split, sent per node | 0.99 MB/s | 1.0 MB/s | 0.86 MB/s |
| Read p99 in the split, before any fault | 35 to 45 ms | 70 to 96 ms | 196 to 413 ms; **2 gateways timed out** |
| Whole split without faults: network bytes / minimum; busiest node / mean | 1.011; 1.04 | 1.012; 1.05 after 70 s | Not run; 1.23 after 91 s |
| Split with a rack destroyed and two leaders killed: duration; bytes / minimum; busiest / mean | 208 s; 1.14; 1.12 | Not run | 397 s; 1.17; 1.53 |
| Repair traffic beside it | 11.7 GB | | 366 GB, with `--repair-cap 15%` |
| Read p99 from just before that loss on | 212 to 275 ms | | 827 to 905 ms on 5 gateways; **14 timed out** |
| Wrong answers; objects lost | 0; 0 | 0; not read back | 0; 0 of the 761,533 read back, of 1,008,533 |

![Bytes sent per node during a split on 42, 270 and 1,000 machines](scaling-split.svg)

In the largest run, the gateways that timed out had used up their 20,000 file descriptors. That run predates the gateways' [request queue](../docs/design/conversion.md#yielding-to-clients), which the next one has.
Give a gateway the file limit of the [systemd unit](../docs/guide/install.md#run-under-systemd), and start the metadata servers and run `init` before thousands of storage nodes.

The 270-machine run predates the pacing of a wave per metadata server. The sections above have the commits, the cap's measurement and each bottleneck.

### 4,000 nodes on overloaded machines

This run put 20 nodes on each of 200 one-core machines, so the cap was 0.25 MB/s per node. It had 14 metadata servers, 6 gateways, 32 tablets, 93 GiB in 32 MiB volumes, and the same clients.
The split alone used 40 to 96% of each sampled core, so **the two caps together exceeded what the machines could carry**. The software changed between the rows; [the journal](#6-twenty-nodes-per-core-220-machines) has each version.

| Phase | Read p99, by gateway | Refusals | Result |
|---|---|---|---|
| No wave; the network's round trip had a p99 of 6 to 10 ms | 46 to 60 ms | 0 | |
| Two merges | 82 to 96 ms; 52 to 77 ms | 0 | 50 s; 76 s. No shard bytes moved |
| A split, and 5 idle minutes; round trip p99 22 ms | 60 to 115 ms | 0 | 233 s; network 1.065 times the minimum, which the 256 KiB per volume covers; disk reads 1.076, at the bound; busiest node 1.63 times the mean |
| A rack destroyed in a second split, until its repair began | 95 to 117 ms in the median second, 1.1 s in the worst | 0 | |
| That repair beside the split, without the first release's congestion back-off | Most requests timed out | Thousands | Hardly any progress |
| The last 10 minutes of both, with it | 53 to 72 ms in the median second; **3.5 to 4.6 s** overall | 19 of 450,000 | The split finished, and all but one volume were repaired |

All 304,200 objects were then read back intact, after 5 more machines had been lost. No answer was wrong, and no gateway exceeded 12,600 descriptors.
The back-off acts only after the delays begin, and tries a higher rate again and again. **Set `link_bandwidth` to what a node's processor and network sustain.**
