# A wave of millions of stripes

## Question

The site run had 1,500 volumes in one cohort. What breaks with 2 million rows in 100,000 volumes, on 800 of 4,000 nodes, beside writes, deletes and the administrator's commands?

**The whole split ran at that size on the cohort's 792 nodes. With the other 3,168 nodes only its first 272 s ran**, because 7 cores would have needed an hour.

## Method

```sh
go test ./test/scale -run '^$' -bench LargeWave -benchtime 1x -v -timeout 0 -wave-phases split -wave-other-cohorts=false
```

| | |
|---|---|
| Real | The nodes' code, TLS over loopback, 8 metadata servers with 16 tablets and synced logs on one disk, the ring's placement, 1.5 million shard files with their checksums, every build and audit, and the commands, through the administrator's client |
| Synthetic | A row has 48 KiB and a volume 20 rows, 92 GiB in all. Their records are imported, and each shard is written in one call. The rows have 127 distinct contents, so in-memory disks can share their pages. The nodes of a rack and cohort share a process. The other cohorts hold only new writes |
| Clients | Open loop, per second: 50 gets, 5 deletes and 2 overwrites of the imported objects through a gateway's library, and 20 S3 requests, of which 12 are writes or deletes. Every answer is verified |
| Machine | 7 virtual cores of a busy machine for all processes, and 18 GiB. Each table is one run |

## The split

| | 792 nodes | 3,960 nodes, first 272 s |
|---|---|---|
| Took | 1,508 s | 8,600 volumes |
| Limit: CPU time above idle, divided by the idle cores | 1,070 s, so 1.4 times | |
| Volumes done: 50, 90, 100% | 680, 1,274, 1,509 s | |
| Tablets done: 50, 90, 100% | 1,269, 1,509, 1,509 s | |
| Cores of metadata and of storage: idle; in the wave | 1.0, 1.0; 2.8, 2.8 | 1.6, 1.7; all 7 in use |
| Workers, until 90%, waited for: the control budget, builders, the ramp, commits, other calls | 87, 7, 4, 1, 0.4% | Mostly the budget |
| Sent, of the minimum | 1.07 | |
| Refusals, wrong answers, elections | 0 | No failed command; the clients' report needs the end |
| Get p50, p99: before; in the wave | 4, 17; 30, 192 ms | 5, 103 ms before |
| Slowest write, delete | 1.7, 0.9 s | |

Afterwards three racks were killed, and one row of each volume and every changed object were read, 110,668 in all. All were right. The other rows were not read back.

| Command during the wave, s | 792 nodes | 3,960 nodes | Default timeout |
|---|---|---|---|
| `convert --dry-run`, just before it | 3.9 | 6.3 | 30 |
| `status`: median, slowest | 0.2, 1.5; one call had a stale tablet | 0.7, 2.3 | 30 |
| Check of a rack's drain | 3.0 | 7.4 | 30 |
| Metadata backup | 7.1 | 9.3 | |
| `gc --wait` | 59 | 101 | |
| Drain of a node with 1,900 volumes: start, wait | 0.7, 76 | 2.5, 112 | 30 for the start |
| Rebalance that refills it: plan, wait | 5.3, 302 | 10.1, not awaited | 300 for the plan |

- **The limit is the processor.** A node sends 62 MB, which its cap allows within seconds. The CPU time includes the commands. The budget holds the steps back as designed, because the clients share the same cores.
- **The tail.** One server led 3 of the 17 tablets, and the others 2. It ran alone for the last 240 s, at the 10 to 60 volumes a second that its budget allowed. Leaders are balanced by count, not by backlog.
- **The bytes miss 1.05, and the reads 50 ms.** A source sends only 80 KiB per volume, often over a new TLS connection, and handshakes were the largest item in the storage nodes' profile. That they are the excess is inferred: the site run's volumes of 128 MiB gave 1.008. The latency of saturated cores says nothing about a site.
- **The rebalance** took four times as long as the drain. Near its end only the refilled node was uneven, at the edge of the tolerance of 5%. Probably it followed that node's target, which the split kept raising.

## What it found

| Finding | Result |
|---|---|
| The workers of a wave ignored its cohort | [F1130](bugs/f1130-wave-workers-ignore-the-cohort.md) |
| With 3,960 nodes and 10,000 volumes, the check of a rack's drain took 36 s | [F771](bugs/f771-plans-cost-nodes-times-volumes.md), [F770](bugs/f770-rebalance-plan-blocks-repair.md) |
| With 3,960 nodes on 7 cores, a start of all nodes, a restart of the metadata servers and that first wave each ended in a storm of announcements and handshakes | F1150 to F1153. The run on 3,960 nodes had an early version of their fix. The benchmark starts the other cohorts rack by rack, after its import |
| The scheduler's passes took 26% of the metadata servers' CPU time | Below |
| `gc` reads a volume's record twice for each of its shards, which was 55% of that time while it swept | Not changed |
| `node drain --wait` sums all volumes each second, which was 10% | Not changed |

## The scheduler's passes

A pass sums and sorts all 6,250 volumes of a tablet, and one followed the end of every worker.

| Option | Verdict |
|---|---|
| A summary and a queue that are updated per volume | Not built. A summary's oldest volume and its examples cannot be subtracted |
| A longer pause after the pass of a large tablet | Not built. It would bound the steps per second of a pool with few workers, such as audits on a small cluster |
| **While volumes wait for a full pool, one worker per 256 volumes may end without a pass, up to a quarter of the pool** | Chosen. Nothing changes in a repair, in a wave's tail, or below 256 volumes. A volume's next step waits up to 2 s longer |

Alternating runs of 25 s, with 12,500 volumes on one server (`-wave-servers 1 -wave-commands=false`):

| | Volumes per second | Metadata CPU ms per volume |
|---|---|---|
| A pass after every worker | 104, 99, 104 | 8.8, 9.3, 8.8 |
| Chosen | 123, 125, 150 | 7.0, 7.0, 5.8 |

In the full run, passes still took 12% of the metadata CPU time, during the rebalance. Any other change of a volume still requests one, and the saving ends at a quarter of the pool, so the cost per step is smaller but not constant.
`TestPassesOfAWaveDoNotGrowWithItsVolumes` counts the passes.

## Not run

The merge ran only with 3,000 volumes. No rack was lost in mid-wave at this size. The commands were not run with 900,000 volumes: those figures are extrapolated from the cost per volume.
