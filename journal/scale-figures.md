# Figures at scale of earlier versions

The [scaling page](../docs/reference/scaling.md) has the current figures. These were measured on the first release and on later commits up to ebb20e5, and have not been repeated. The sizing rules rest on them.

## The local site benchmark

```sh
TMPDIR=/dev/shm go test ./test/scale -run '^$' -benchtime 1x -v -timeout 0 -bench Site   # -nodes-per-rack -site-objects -site-buckets -site-mix -site-phases -profile-directory
```

It starts 33 racks of storage nodes with in-memory disks, 12 one-core metadata servers with 48 tablets, and a gateway, and loads 40,000 objects into about 2,700 volumes.
The later phases run under 300 verified, open-loop requests per second, and their CPU time includes those requests.

| Phase | Metadata CPU above idle: 66 nodes | 3,960 nodes | Read p99: 66 nodes | 3,960 nodes |
|---|---|---|---|---|
| Load, per PUT | 6.4 ms | 7.3 ms | | |
| Clients only, per request | 7.0 ms | 14 ms | 17 ms | 143 ms |
| `gc`, per packed row | 1.0 ms | 2.1 ms | 129 ms | 129 ms |
| Split, per volume | 12 ms | 25 ms | 28 ms | 220 ms |
| Merge, per volume | 28 ms | 42 ms | 21 ms | 115 ms |
| Split and repair of a rack, per volume | 44 ms | 52 ms | 76 ms | 117 ms |

The table is for one hashed bucket, `-site-buckets 0 -site-mix get:14,put:1`; the default is 1,000 buckets with listings and deletes.
Each size is one run on 16 Xeon vCPUs that other work also used. No request was refused. [The journal](cost-by-node-count.md) has the counts, and what still grows with the nodes.

## Many tablets and buckets

Single runs of 12 metadata servers as processes, with disks in memory, on 32 vCPUs that other work overloaded. The load is `restripe bench`.

| Case | Result |
|---|---|
| 100,000 idle buckets with one object each, on 3 servers | The root's leader uses 0.09 to 0.10 cores, and the other servers 0.05, which includes the 16 tablets |
| `bench run --mix list:1 --concurrency 64`, 10 keys, one gateway | 0.65 to 0.8 ms of server CPU each. 7,400, 5,100, 4,750, 4,100, 2,600 and 1,500 per second in six runs, at load averages of 46 to 121 |
| 1,024 tablets instead of 4 | CPU above idle: 1.1 times for a listing, **2.0** for a bucket's creation, 1.4 for its versioning, 1.25 for its lifecycle rules with their pass, and 1.0 for its deletion. [The idle tablets](bucket-count.md#with-key-ranges) use 1.1 cores in all |
| One bucket on one of 256 tablets, at 14 PUT/s of 12 MiB on 90 small nodes | After 14 s, every node holds 29 to 53 MiB of it |
| The same PUTs, packing, split and merge on 1,485 nodes, instead of 66 | 1.1 to 1.2, 1.4 to 3.0, 1.3 to 1.5 and 0.9 to 1.0 times the metadata CPU, in three runs. Packing pays a TLS handshake for each node that a server meets |

On 33 servers, 560 GET/s and 40 PUT/s take 2.5 metadata cores with 132 tablets and 1.8 with 4: [1.34 to 1.39 times](message-batching.md) as much, in three runs on 32 idle vCPUs.
That is `BenchmarkSite` with `-nodes-per-rack 2 -site-servers 33 -site-tablets 132 -site-objects 1000 -site-buckets 0 -site-mix get:14,put:1 -site-phases clients -rate 600`.

## The second site run

`bench/site/run.py` runs a whole site on separate machines. Its defaults are 3,960 storage nodes on 132 machines in 33 racks, 33 metadata servers,
8 gateways and one machine for the operator. Each gateway's client sends 140 GET, 125 LIST, 10 PUT and 5 DELETE a second, open-loop, from before the first phase until after the last.
`bench check`, `status` every 4 s and bare TCP transfers of the gets' sizes run beside them.

One run, on virtual machines with a tunnelled network: 3 cores per storage machine, 2 per metadata server and 4 per gateway. It had 171 GiB in 128 MiB volumes, a warm page cache, and a cap of 15 MB/s per machine.
Four gateways read Zipf keys and four uniform ones. Times are p99 in ms, of the median gateway unless stated.

| Phase | Seconds | GET | GET of each gateway | LIST | PUT | Bare TCP | Metadata CPU |
|---|---|---|---|---|---|---|---|
| No background work | 60 | 48 | 36, 42, 44, 46, 50, 70, 442, 1,023 | 46 | 132 | 39 | 33% |
| Packing | 71 | 65 | 56, 56, 57, 60, 70, 71, 92, 433 | 56 | 164 | 48 | 37% |
| `gc` | 572 | 125 | 112, 115, 120, 121, 129, 193, 2,238, 4,262 | 132 | 297 | 51 | 37% |
| No background work | 60 | 97 | 84, 84, 95, 97, 97, 97, 105, 165 | 97 | 156 | 36 | 33% |
| Split | 102 | 148 | 102, 120, 132, 143, 153, 155, 181, 253 | 158 | 380 | 54 | 41% |
| Merge | 42 | 63 | 53, 56, 58, 61, 66, 71, 80, 83 | 59 | 177 | 36 | 44% |
| Split through a rack loss, and its repair | 166 | 145 | 106, 122, 125, 136, 155, 161, 219, 9,632 | 137 | 429 | 63 | 44% |
| Merge without the rack | 44 | 68 | 52, 52, 56, 68, 68, 75, 123, 404 | 59 | 322 | 32 | 44% |

| Target | Result | |
|---|---|---|
| Nothing is refused or wrong, histories are linearizable, and all reads back without the rack | 209,262 objects read | Met |
| Bytes sent and read within 1.05 of the minimum | 1.008 and 1.016; through the rack loss 1.005 and 1.019 | Met |
| Fewer than 2 changes of leader per tablet | 0.62 | Met |
| Read p99 under 50 ms, and within 1.25 times its value without background work | 1.3 to 1.4 times the first baseline in packing and merges, and 2.6 to 3.1 times in `gc` and splits. The second baseline is twice the first | **Missed** |
| No request over 2 s | Two gateways had queues of up to 10 s, while their bare TCP transfers were slow too. The other six met it | **Missed** |
| 90% of the cap | 68%, and 86% from 10 to 90% of the bytes. Through the rack loss 42%, which includes the repair's time | **Missed** |
| `status` is complete within 2 s | 9 of 338 calls were incomplete. The slowest took 1.5 s | **Missed** |

The network's own p99 is 32 to 63 ms, and a GET needs three round trips. In the second baseline and the split, three quarters of the slowest reads waited for one metadata server, of whose time the hypervisor took 21 to 31%.
[The journal](site-run.md#the-second-run) has the analysis, and an earlier run.

## The cohort run

One cohort of 792 storage nodes on 198 machines in 33 racks, with 8 metadata servers and 4 gateways. `bench/cohort.sh` has the steps.

| Part | Set-up |
|---|---|
| Storage machines | One virtual core, which their tunnelled network also uses, and 4 nodes. Their speed varies by a factor of 2. `--link-bandwidth 400Mbit` gives a cap of 1.25 MB/s per node |
| Metadata servers, gateways | 4 cores each. A gateway's machine also runs its client |
| Data | 115 GiB at 12+3, `nested`: 7,512 objects of 12 MiB, and 80,000 of 48 KiB to 1 MiB. 14 tablets, 256 MiB volumes, `--repair-delay 30s`. `gc` packs the small objects first, in 167 s. The page cache is warm |
| Clients | On each gateway, open-loop: 140 Zipf GET/s of the small objects, and 10 PUT/s of 512 KiB |

| Phase | Read p99, by gateway | Slowest request | Duration | Network and disk reads / minimum |
|---|---|---|---|---|
| No wave | 30, 31, 36, 37 ms | 0.13 s | | |
| Split | 32, 33, 33, 34 ms | 0.27 s | 134 s | 1.006, 1.012 |
| Merge | 31, 32, 36, 40 ms | 0.12 s | 15 s | No shard bytes move |
| Split with a rack cut off at second 40, and its repair | 36, 38, 38, 42 ms | 0.56 s | 209 s | 1.010, 1.017 |
| No wave, uniform keys, the rack still cut off | 39, 42, 43, 45 ms | | | |

The table is one run; [the journal](cohort-run.md) has others, with other layouts. No request was refused, and all objects were read back intact with the rack still cut off.
The rack held 24 storage nodes and a metadata server. A storage machine uses 9% of its core without a wave, and 21% in the split.

**The margin to 50 ms depends on the [read cache](../docs/design/architecture.md#reading).** Uniform keys hardly hit it, and were not measured in a wave. On this network a bare TCP transfer of 650 KB from one machine has a p99 of about 40 ms.

The first release ran on up to [1,000 machines with 4,000 nodes](scale-machines.md#set-up-and-results), without a wrong answer but far above 50 ms.
Give a gateway the file limit of the [systemd unit](../docs/guide/install.md#run-under-systemd), and start the metadata servers and run `init` before thousands of storage nodes.
Set `link_bandwidth` to what a node's processor and network sustain: the [scheduler](../docs/design/conversion.md#the-cap) survives a higher value, but reads then take several times as long.

### Projection

These figures are **extrapolated**, for 4,000 hard disks of 150 MB/s in hosts with 30 disks and one link of 10 Gbit/s. The links limit all transfers:
beside clients a [simulated](../docs/reference/performance.md) disk moves 45 MB/s or more, and its part of the conversion cap is 4.2 MB/s.

| Work | Bytes per host | Limit | Duration |
|---|---|---|---|
| Split 12 PB on 800 disks that fill 27 hosts | 300 TB sent | 85% of the 10% cap | **33 days** |
| The same, with 6 of those disks in every host | 60 TB | The same | **6.5 days** |
| Merge 12 PB, 175,000 volumes | 0 | 120 volumes/s, as the first release reached with 28 metadata servers | **25 minutes** |
| Repair a rack of 120 disks at 12+3, 2.25 PB | 210 TB | 85% of the 30% cap | **7.6 days** |
| The same at 6+3, 2.7 PB | 126 TB | The same | **4.6 days** |
| Drain one disk of 20 TB | 20 TB | The disk, at 100 MB/s | **2.3 days** |

A cohort that fills its hosts thus needs faster links or a higher cap to convert 12 PB a month. At 25 Gbit/s the split takes 13 days and the repair 3.

## Metadata at size

These benchmarks run real servers with syncs and TLS on one machine, over loopback, and load synthetic records through the real schema.
Each figure is from one run of the first release, with 7 voters, on a 32-vCPU AMD EPYC virtual machine. Each benchmark takes its size from flags, and all but the last run as a test at a small size.

```sh
go test ./test/scale -run '^$' -benchtime 1x -v -timeout 0 -bench ControlPlane   # -nodes-per-rack -servers -tablets -volumes
go test ./test/scale -run '^$' -benchtime 1x -v -timeout 0 -bench LargeTablet    # -objects; 25 GB in $TMPDIR
go test ./test/scale -run '^$' -benchtime 1x -v -timeout 0 -bench Growth
go test ./test/scale -run '^$' -benchtime 1x -v -timeout 0 -bench Gateway        # -nodes-per-rack -rate
go test ./test/scale -run '^$' -benchtime 1x -v -timeout 0 -bench IdleNodes -nodes 1000
```

### A million volumes

3,960 storage nodes and 33 one-core metadata servers in 33 racks, with 1,000 tablets. The volumes count 64 GiB each but have no rows, so every step runs and
no data moves. A rack is lost by pausing its processes. All processes share the 32 cores.

| Operation | Result |
|---|---|
| `status` | 0.73 s |
| Listing 1,000 keys of a bucket on all tablets | 0.34 s |
| `gc --wait`, which sweeps every node | 2.6 s |
| A node returns, until its volumes are audited | 3.0 s |
| A metadata server is killed, until all tablets report | 1.9 s |
| All metadata servers restart, until healthy | 17 s |
| `convert --dry-run` of a cohort with 200,000 volumes; `convert` | 3.1 s; 3.2 s |
| That merge, which only the [step rate](../docs/design/conversion.md#jobs) and the cores limit | 490 volumes/s |
| `status` in that wave; with a rack down as well | **11.5 s**; 1.7 s |
| A rack is lost in the wave: detection; then until its 450,000 volumes are all queued for repair | 6.3 s; 8.1 s |
| The rack of the root's leader is lost too: detection | 6.6 s |
| The repair delay is set to 0 with both racks down: until all tablets have reported again | 22 s |
| That repair; `status` in it | **34 slots/s; 40 s** |
| Running storage nodes that were ever marked down | 0 |
| Idle metadata server; the root's leader | 156 MiB and 12% of a core; 217 MiB and 20% |
| Peak memory of any metadata server | 361 MiB |
| The whole cluster map | 641 KiB |

A leader keeps a summary of each of its own volumes in memory, and nothing of objects or rows.
The bold figures miss their aims by far, and are [worse than those of earlier commits](metadata-at-size.md#a-slower-run).
`status` has since been redesigned, and was [measured only at an eighth of this size](status-at-size.md#measurements).

### Status of a large cluster

With more than 64 nodes, and more than 2,048 as the product of nodes and tablets, `status` adds up the summary that each leader has published after its latest
scheduling pass, normally within the last 2 seconds. It waits up to 1.4 s for the tablets and nodes, which covers an election, a leader's next pass, and two further probes of a late node. The dashboard and its metrics do the same. Smaller clusters and `wait healthy` get exact figures.
A node or tablet that misses the deadline is [unknown](../docs/guide/monitoring.md#what-is-unknown). So is a summary that precedes the latest change of leader, nodes or shards,
or is more than 17 seconds old. The dashboard reuses the failure detector's probes of the last 2 seconds.

### Fifty million objects in one tablet

This ran on 5 shared cores, with the databases in memory (tmpfs) and the default block cache of 64 MiB. The clients are closed-loop and choose keys uniformly.

| Operation | Result |
|---|---|
| Size per object, with a 44-byte key and one row | 377 bytes live (with 6,000 objects), 184 bytes on disk (with 500,000) |
| Restart, until the first read | 0.9 s |
| Metadata lookup of a GET, 64 clients | 9,700/s, p99 17 ms |
| PUT of 4 KiB, 64 clients | 2,700/s, p99 64 ms |
| Listing 1,000 keys | 5.8 ms |
| `status` | 0.03 s |
| Audit of a node that is in every volume, which reads all 50 million rows | 4.3 s |
| Snapshots to two new members at once | 254 s |
| PUT meanwhile, 8 clients | 780/s, p99 33 ms, maximum 1.3 s |
| The leader is killed: first read; then the first summary | 0.02 s; 0.02 s |
| Peak memory of a server | 399 MiB |

### Adding tablets and servers

Start the new metadata servers, then run `restripe settings --tablets N`. Replicas move by themselves, and writes continue.
Existing buckets [grow onto the new tablets](../docs/design/ranges.md).

| One-core servers | Tablets | PUT/s into a bucket on all tablets, 512 clients |
|---|---|---|
| 7 | 1 | 4,200 |
| 7 | 14 | 9,500 |
| 14 | 28 | 12,800 |
| 21 | 42 | 13,100 |

The objects are empty, so only the metadata is written. All requests come from one process. The limit in the last row was not traced.

### One busy bucket

A new bucket [splits](../docs/design/ranges.md) while 512 clients write empty objects to it. The figures are the ranges of three runs on 32 cores, with 21 one-core metadata servers and 42 tablets:
`go test ./test/scale -run '^$' -bench BusyBucket -v`.

| Keys | Tablets after 8 s; 24 s | PUT/s from 16 to 24 s | The same, hashed over all tablets from the start |
|---|---|---|---|
| Ascending | 15 to 23; 38 to 40 | 9,700 to 10,200 | 10,200 to 11,700 |
| Random | 4; 4 to 24 | 6,300 to 8,400 | 10,200 to 11,300 |

Random keys spread more slowly, because their records have to move while the tablet is saturated. In three further runs without the earlier ascending load, they reached 30 to 34 tablets.
At a fixed 2,500 PUT/s (`-bench SplitLatency`), the slowest request during the splits took 68 to 186 ms, and none failed. At saturation it took up to 1.4 s, and typically 0.4 s in the hashed bucket.

`-bench Conversion` converts a bucket of an earlier release on 64 tablets at 21,000 keys a second, in 8 ranges at a time. A billion would take 13 hours, and a bucket with fewer than 12.5 million is one range. Its slowest HEAD took 53 to 109 ms.
An empty bucket on 64 tablets takes 2.8 s, and a cluster runs 8 conversions at a time.

### Idle nodes

`dev up --racks 33`, one process per node and 18 metadata servers, on 5 shared cores. The figures are means over 20 s, and count both directions.

| Nodes | Storage node: memory, CPU | Connections | TCP segments/s | Bytes/s | Metadata server: memory, CPU | Connections | Bytes/s |
|---|---|---|---|---|---|---|---|
| 200 | 31 MiB, 0.04% | 2 | 2.2 | 251 | 43 MiB, 1.3% | 33 | 9,100 |
| 500 | 31 MiB, 0.05% | 2 | 2.4 | 277 | 48 MiB, 1.4% | 70 | 20,700 |
| 1,000 | 31 MiB, 0.05% | 2 | 2.4 | 270 | 59 MiB, 1.9% | 134 | 37,900 |

A storage node's cost is constant: it answers probes and never receives the map. A metadata server's grows with the nodes per server.
