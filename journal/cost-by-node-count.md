# Cost by node count

On 3,960 nodes, `Map.ListNodes` took 29% of the metadata servers' CPU in a `gc`. Each moved row, new volume and repaired slot copied all node records.

## Options

| Option | Result |
|---|---|
| A global cache by map version | Unbounded, and wrong for a preview, which has the version of its origin |
| A cache that only a result of `ApplyDelta` owns | Chosen. A copy computes each value anew. Values that ignore free space survive its updates |
| `placement.Pool`: cached rings, and rejection sampling by free space | Chosen. By itself, `BenchmarkNewVolume` falls from 0.09, 3.6 and 11.8 ms to 10, 13 and 10 µs, on 66, 4,000 and 10,000 nodes |

## BenchmarkSite

One run each, on 16 cores of a machine whose load average exceeded 49, so only the allocated bytes compare well. "New" also has the control budget and the new
balancer, and preceded the stored failure domain. The cache's own gain was not measured.

| Phase | Allocated KiB: 9f8698c, 3,960 nodes | New, 3,960 | New, 66 | CPU ms: 9f8698c | New | Read p99 ms: 9f8698c | New |
|---|---|---|---|---|---|---|---|
| Load, per PUT | 1,458 | 512 | 488 | 9.4 | 7.3 | | |
| Clients, per request | 387 | 748 | 586 | 6.1 | 14 | 96 | 143 |
| Packing, per row | 194 | 115 | 81 | 1.6 | 2.1 | 2,908 | 129 |
| Split, per volume | 3,058 | 1,827 | 1,256 | 40 | 25 | 401 | 220 |
| Merge, per volume | 4,262 | 2,784 | 1,943 | 61 | 42 | 241 | 115 |
| Rack loss, per volume | 14,018 | 3,714 | 2,888 | 166 | 52 | Most requests failed | 117 |

9f8698c collapsed in the rack loss, with 88 elections in 124 s; the new code had none, in 37 s. On a quieter machine its read p99 in packing was 1,954 ms.
Its `gc` ended within 15 s both times, so the lasting series of handovers was not reproduced at this backlog.
The clients' phase became more expensive, with 112 write calls per request instead of 49. The cause was not traced.

## What still grows with the nodes

- An update of free space copies the node table, and rebuilds the pools and their rings.
- A cohort that cannot satisfy every placement rule, such as one in 4 racks, searches all nodes for each volume. So do relocations and previews.
- Idle metadata servers use 0.82 cores in all with 3,960 nodes, and 0.37 with 66.

## The rest, by profile

With 1,485 nodes instead of 66, PUTs, packing, a split and a merge of 63 volumes cost 1.1, 1.4, 1.3 and 1.6 times as much (one run, load average 140). The copy of the node table, which
had been suspected, did not appear: free space is published at most once per 2.5 ms and node. Two items did.

| Item | Change |
|---|---|
| A `convert` command probed all nodes three times: for the preview, the start and the end | Above 64 nodes, the first two use the detector's replies of the last 2 s |
| TLS handshakes with nodes that a server had not called in the last minute: 2.9 of the 6.4 further CPU s of packing | None. Session resumption would save only the certificate checks, about a third |

A later run, with that change and with key ranges, gave 1.0, 1.1, 1.4 and 1.1. The gain of the change alone was not measured.

A second profile, of all 12 servers, had about 2,900 handshakes of 0.7 ms in that packing. They are its largest real difference, 1.6 of about 3.5 further CPU s.

| Option | Verdict |
|---|---|
| Keep idle connections for longer | Rejected. These are first contacts, so they would stay. By estimate, they take 0.6% of a core on each server of the site in a `gc` |
| X25519 without ML-KEM | Rejected. It saves 27% of a handshake, and weakens the key exchange |
| Space the checks of a wave by the nodes and tablets | Chosen. A young wave had up to 100 checks a second, each over all of both. The merge's ratio was 1.15 in one run, after 1.3 and 1.5 |
| Derive the root's witnesses once per membership | Chosen. Every server sorted all nodes for each version of the map, 0.1 s per phase |
| Allocate the stack of a probe at once | Chosen. Probes are the idle cost that grows with the nodes, and their CPU time fell by 21% in both of two runs. 16 KiB was too little for the decoder |
| Keep a connection from every metadata server to every node | Not built. It would move the handshakes to the start, for 130,000 connections at the site and their keep-alives |

Cheaper commits then halved the cost of packing on 66 nodes, so the handshakes weigh more. Three runs had 1.5, 3.0 and 1.4 for packing, and 1.3, 1.4 and 1.5 for the split: **the limit of 1.5 has no margin**.
In two further profiles, dials took 4.0 and 7.4 CPU s of a packing. The second had 6 elections on the overloaded machine, and each new leader dials all nodes of its volumes again.

## Busy cores

Packing took up to 28 times the metadata CPU on busy cores. That was an overload that fed itself. With 1,485 nodes on 5 cores, `gc` delayed the probes by 5 s, and after 80 s
there were 9,071 failed registrations, 490 failed steps and 49,000 connections. No node was marked down. [F1150](bugs/f1150-late-probes-overload-the-seeds.md) removes that loop, and [F1156](bugs/f1156-leader-changes-repeat-the-audits.md) is a second one.

On 32 otherwise idle cores of a virtual machine, whose processors waited for 92 s, one run after F1150 had the ratios 1.3 (PUT), 2.4 (packing), 1.9 (split) and 1.8 (merge). **That misses the limit of 1.5.** It was not profiled, and the earlier code was not run beside it.

## 10,032 nodes

`BenchmarkSite` with 304 nodes per rack, 33 one-core metadata servers, 66 tablets, 2,000 objects and 100 requests/s. One run, on 20 cores of which other work took about a quarter, in 27 GB.

| Phase | Seconds | Read p99 ms | Refusals | Elections |
|---|---|---|---|---|
| Start | 44; in a second run 69 | | | 43 |
| Clients | | 175 | 0 | 0 |
| Split of 315 volumes | 15 | 258 | 0 | 0 |
| Split through the loss of a rack | 48 | 17,300 | 0 | 14 |
| Restart of all metadata servers, until `status` answers | 44 | | Not counted | |
| `status` after that | 1.0 to 2.8 | | | |

The run was stopped before it read all objects back. The traffic verified each answer.

The root's leader is the limit. It takes 31% of a core without background work, got 35% in the rack's loss, and then lost its leadership several times. All idle servers take 2.4 cores, of which probes are the largest item.

| Change | Share before it | Gain |
|---|---|---|
| [Host names](bugs/f1154-host-names-cost-the-square-of-their-count.md) in linear time, and one edit for the registrations of all relays | 30% and 7% of the root's leader in the start | Together, from no end after 150 s to 44 s |
| No table of lineage heads per probe round and registration | 13% of the root's leader in the rack's loss | Not measured |
| `ListNodes` allocates its result once, and the root's witnesses copy no records | 5% of all servers in the rack's loss | Not measured |

Each change of a node still copies the node table on every server, and `allocator.hasEnoughNodes` lists all nodes twice (1% in the rack's loss).

## Requests against 275d141b

`bench/request-cost.py --sizes-kib 4,128 --load-mib 4096` on 32 idle cores, alternately. Cells give the CPU ms of three runs. The ranges overlap, except for a GET of 128 KiB (2% more). A GET of 4 KiB cost 4 to 19% more in each pair, which was not traced.

| Request | 275d141b | 901df657 |
|---|---|---|
| PUT, 4 KiB | 4.31, 4.18, 3.63 | 4.11, 4.33, 3.71 |
| GET, 4 KiB | 1.30, 1.15, 1.05 | 1.35, 1.37, 1.12 |
| DELETE, 4 KiB | 1.53, 1.53, 1.25 | 1.45, 1.60, 1.32 |
| PUT, 128 KiB | 11.24, 7.36, 6.71 | 7.65, 7.38, 7.81 |
| GET, 128 KiB | 1.83, 1.82, 1.83 | 1.87, 1.85, 1.87 |
| DELETE, 128 KiB | 1.97, 1.79, 1.82 | 1.87, 1.96, 1.86 |
