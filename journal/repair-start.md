# The first seconds of a repair and of a split

## Problem

In the [cohort run](cohort-run.md), read p99 was 240 to 300 ms for the 2 to 3 s in which a lost rack's repair started, and up to 180 ms in the first second of a split.

`cohort-rack-loss` did not show it: its shards are a few batches long, its volumes are still open, and its connections are still warm from the load. This variant does, with 2,030 packets
per machine in the worst second, where the real machines had 2,100. It needs about 15 GiB of memory.

```sh
bin/simulate -verbose cohort '{"MachineCount": 24, "RackCount": 24, "TabletCount": 1, "MetadataServerCount": 8, "VolumeBytes": 134217728, "LargeBytes": 7000000000}' \
  '{"SmallCount": 600, "GetsPerSecond": 67, "PutsPerSecond": 0.2, "BaselineSeconds": 100, "RepairDelaySeconds": 6}' \
  '{"StorageMachine": {"PacketMicroseconds": 300}, "ServerMachine": {"PacketMicroseconds": 300}}' \
  '{"Faults": [{"Kind": "cut-off", "Target": "rack", "Index": 23, "StartSeconds": 4}]}'
```

## Counts

A temporary counter in the RPC server gave the calls by method. The nodes count as lost in second 17. Calls are totals of the cluster.

| Second | Processor; packets; handshakes of a storage machine | Repair reads | Pings | `PollJob`, `ShortenJob` | Packets; handshakes of the leader's server |
|---|---|---|---|---|---|
| 1, the split begins | 22%; 531; 30 | | 0 | 440, 0 | **8,917; 472** |
| 15 | 20%; 425; 7 | | 0 | 25, 0 | 1,443; 0 |
| 17 | 27%; 630; 9 | | 0 | 16, 214 | 4,030; 56 |
| 18 | 66%; 1,334; 45 | 479 | 0 | 402, 0 | 4,355; 15 |
| 19 | 72%; 1,410; 39 | 490 | 0 | 9, 0 | 1,909; 5 |
| 20 | **97%; 2,030; 102** | 312 | **611** | 4, 0 | 1,912; 0 |
| 21 | 81%; 1,700; 87 | 402 | 519 | 66, 0 | 2,875; 22 |

- **Pings made the peak.** A builder queues 36 dials at 6 a second. After 2 s the health table took each queued call for a silent peer, and probed it over a new connection that nothing paced.
  That is why a lower dial rate had gained so little in the cohort run: it caused more pings.
- **The repair began at its cap,** because the split had used up the slow start. Its doubled share also ignored the first two decreases.
- **A split's first second loads the metadata server,** not the storage nodes: each job is a long poll on a connection of its own.
- Wrong guesses: suspensions, seals, audits and job listings are under 10 calls per storage machine in any of these seconds. Changes of members and their sweeps were not simulated, since this rack has no metadata server.

## Changes

One run each; the rows are cumulative.

| Change | Read p99; maximum over the phase | Busiest second of a storage machine | Of a metadata server | Split and repair |
|---|---|---|---|---|
| None | 507; 1,005 ms | 2,030; 102 | 8,917; 472 | 99 s |
| The health table watches a call only after its wait for a dial | 43; 273 ms | 1,479; 46 | 8,951; 475 | 89 s |
| A server's builds grow by one per 100 ms on 4 cores | 33; 127 ms | 1,480; 44 | 6,374; 138 | 94 s |
| Each class has its own slow start | 34; 133 ms | 1,537; 43 | 6,220; 150 | 92 s |

The last change cannot show here, because simulated timers are never late. In the pacer's own model, where a machine carries a third of a repair beside a split, it took the longest queue
from 448 to 64 ms, and the repair's first 10 s from 182 to 197 MB/s. It delays a repair on an idle machine by under a second.

Not built: spacing all beginnings as seals are spaced. That would bound the builds per second, and so slow the repair of many small volumes. Only growth is limited instead.

What remains is the repair itself, three quarters of such a core while it dials. Only the pacer can lower that. **None of this was measured on real machines.**

## Bytes after a rack loss

A trace of every block that a conversion read in `rack-loss-many-volumes` showed 2.1 and 2.4% read twice. Nearly all of it was 4 or 5 batches that the repair had interrupted.
Each had returned to the builder with its inputs, had waited in that node's queue, and had then been taken over by an idle node. Such a batch now stays.

| | Before, 3 runs | After, 6 runs |
|---|---|---|
| Disk reads / minimum | 1.045 to 1.060 | 1.030 to 1.043 |
| Network bytes / minimum | 1.025 to 1.030 | 1.013 to 1.026 |

In three traces of the new code, the only batches that were read twice were those of the lost builder, up to 0.8%. Checksum pages and the samples of a retirement take about 3% in these volumes of 12 MiB.
`kills-and-pauses` reads no block twice. With real processes, whose killed leaders are builders too, one run each read 1.036 under kills and pauses and 1.033 under a rack loss, as before.
Their excess was not traced again; [build jobs](build-jobs.md) attributes it to the checksum pages and to the batches that die with their builders.

A repair delay of 2 s can still cost 1.04 to 1.10 on the network, with 6% of the nodes lost and every volume in progress. The likely cause is inputs that are half sent when the repair cancels their batch.
