# Three suspected regressions of requests

## Problem

Against the third release, 9f8698c, the p99 of puts had been measured at 22 to 50 ms instead of 20 to 23, and that of deletes at 12 to 16 ms instead of 11 to 12.
Deleting and collecting small objects was 30% slower. The suspect was [one batch in flight](commit-batches.md).

All runs are `bench/request-cost.py --sizes-kib 4 --load-mib 1280` on an otherwise idle 32-vCPU machine. The variants alternated, and a cell has three runs.

## The p99 is within the noise, or slightly worse

One percent of the open loop's objects have 2 to 16 MiB, and a put of those takes 25 to 60 ms. The p99 of all 1,680 puts of a run is the 17th slowest, and about 17 are large.
It therefore lies on the border between two distributions. The script now prints each size class.

| Variant | Put p99, ms: all | 4 to 64 KiB | Delete p99 | Puts/s | Deletes/s | CPU ms per put |
|---|---|---|---|---|---|---|
| 9f8698c | 36.9, 22.6, 29.1 | 25.9, 14.7, 16.8 | 15.6, 10.4, 13.3 | 1,907, 2,374, 2,410 | 3,809, 4,872, 4,802 | 8.5, 7.2, 7.2 |
| **One batch in flight** | 21.1, 21.0, 22.7 | 16.2, 16.6, 17.0 | 11.7, 12.1, 10.5 | 2,311, 2,757, 2,501 | 4,526, 4,938, 4,889 | 4.5, 3.4, 3.5 |
| Two batches | 21.0, 24.5, 21.5 | 14.7, 19.6, 13.4 | 9.9, 11.3, 11.1 | 2,740, 2,711, 2,947 | 5,187, 5,451, 5,601 | 4.0, 3.4, 3.8 |
| Appends at once to 2 more than a quorum | 26.6, 25.4, 22.7 | 18.9, 16.6, 17.8 | 10.5, 11.6, 8.4 | 2,725, 2,739, 2,686 | 5,166, 4,854, 4,807 | 4.2, 3.6, 3.7 |
| To all voters | 22.7, 23.3, 19.7 | 16.3, 19.1, 15.1 | 11.6, 9.4, 9.5 | 2,569, 2,667, 2,597 | 4,658, 5,377, 5,098 | 4.0, 3.9, 4.0 |
| Two batches, and 2 more voters | 20.4, 30.0, 19.5 | 15.7, 23.2, 13.8 | 10.0, 14.8, 8.2 | 2,629, 2,944, 2,719 | 5,180, 5,423, 5,324 | 4.0, 4.1, 3.7 |

The first run of 9f8698c had a busy host. No variant moves the p99 by more than its runs differ, so the suspect is not confirmed.
The [final runs](#final-runs) lean the other way.

A second batch executes on the overlay of the first, which took about 20 lines. It gains a tenth of the closed-loop rate of one tablet, and by the medians costs 9% more CPU per put.
It was not kept: a tablet of the site gets about 100 writes a second, and CPU time is what a wave competes for.

## The collection is slower, and the deletion is not

The script had one row for both. Apart, deletes are as fast as before. The collection of one bucket frees 3,200 objects a second, against 6,100.

A trace put 1.56 of 1.74 s into `FreeGarbage` on one tablet. 9f8698c hashed the bucket over 4 tablets, and a [new bucket](key-ranges.md) is now on one.
Per tablet, the rate has thus doubled. The waits for the control budget were microseconds.

| Option | Objects/s | Without it | Verdict |
|---|---|---|---|
| No second check of conditions that were read from the present state. It is a third of the collection's CPU time on the leader | 2,983, 3,274 | 3,452, 3,562, 3,557 | No gain |
| The commit of a large entry is sent at once, so that followers do not apply it before their next acknowledgement | 3,428 | The same | No gain |
| 256 records per transaction instead of 64, in a process without clients | 3,312, 4,100, 3,563 | 3,434, 3,218, 2,953 | 11%, with overlapping ranges, and none beside clients |
| All three | 3,240, 3,853, 3,628 | The same | As the last |
| Concurrent transactions | | | Not built: the members of a packed row conflict, and writes would wait behind the larger batches |

The host was overloaded during the first two rows. They omit the runs whose deletes fell below 5,000 a second, which collected 2,270 to 3,390.
With 8 buckets that host gave 3,393, 4,582 and 3,952, against 5,799, 5,799 and 4,607 for 9f8698c. So the number of tablets may not be the whole cause.

None of the options was kept. A tablet of the site must collect about 100 objects a second.

## Encrypted gets

| 16 MiB | Unencrypted | SSE-S3 |
|---|---|---|
| Server CPU ms per get | 62.2, 67.7, 76.9 | 72.4, 77.4, 76.6 |
| Gets/s | 341, 302, 280 | 297, 281, 290 |

The medians differ by 13% in CPU time and 4% in rate, and the runs by more. One pass of AES-GCM is 8 to 9% of a large get: that is the share of the pass of TLS over the same bytes.
The only other work per byte is a copy of each segment within the CPU's cache, so the target of 10% is about the roofline. Nothing was changed.

## What stands in the way

Shares of the servers' samples, on a busy machine:

| Load | Largest shares |
|---|---|
| Get 16 MiB | The kernel's copies and its clearing of socket pages 25%, AES-GCM 17%, copies in the process 9%, checksums 4% |
| Get 4 KiB | System calls 24%, the scheduler 22%, allocation 8%. The tablet's lookup is 5%, and the signature 3% |
| Put 4 KiB | The four shard writes 23%, the scheduler 16%, the gateway's handler 9%, Raft's drivers 7%, the log's syncs 6% |

A small request wakes threads in several processes, and no function of restripe's own is worth a tenth. A large one is at the speed of `crypto/tls` and of the kernel's copies.

## The capped split of 4 GiB

It takes 51 to 52 s at e5cb8f2b, and 49 to 52 s at ebb20e5 in alternating runs. [Earlier](earlier-performance.md#the-cap) it took 39 to 44 s. The busiest node is at 85% of its cap as before,
so the bytes are spread less evenly over the 18 nodes. The cause was not traced.

## Final runs

9a1e0840 alternated with 9f8698c, with the command of the performance page. Cells are the medians of server CPU ms per request, old and new, and their ratio. A delete includes its collection.

| | 4 KiB | 1 MiB | 16 MiB | 64 MiB in parts |
|---|---|---|---|---|
| Put | 8.07, 3.84: 0.48 | 21.9, 14.9: 0.68 | 176, 138: 0.78 | 661, 498: 0.75 |
| Get | 1.70, 1.16: 0.68 | 6.85, 6.08: 0.89 | 72.0, 65.2: 0.91 | 267, 249: 0.93 |
| Delete | 5.62, 2.67: 0.48 | 6.86, 3.36: 0.49 | 29.0, 16.4: 0.57 | 73.6, 58.3: 0.79 |

The target of 0.5 is met only by puts of 4 KiB and deletes of up to 1 MiB. Collection frees 3,121 objects of 4 KiB a second against 5,984.

| p99 in the open loop, ms | 9f8698c | 9a1e0840 |
|---|---|---|
| Get | 9.5, 9.2, 9.6 | 11.0, 10.2, 9.3 |
| Put | 24.4, 29.4, 20.4 | 28.6, 30.7, 22.4 |
| Delete | 11.7, 13.9, 9.3 | 14.1, 14.3, 13.2 |

Here puts and deletes are worse in each pair, by 0.4 to 4 ms, and in the first series they were better in five of six. The host was busier during the new version's runs, most of all in the first.
A regression of a few milliseconds is thus not ruled out. The performance page's waves are of a0a5a5f1, half of its runs of `cap` of e5cb8f2b, and its hard disks of ebb20e5.

## Six more packets per small get are a burst of quorum reads, in both versions

With `--load-mib 200 --sizes-kib 4`, a get cost 1.21 to 1.26 ms and 10 packets at 275d141b, and 1.81 to 1.85 ms and 15 to 16 packets at 6f1dac10, in three of three alternating pairs.
That row is 1,188 gets in 0.2 s. The difference did not repeat, so no commit was blamed and no code was changed.

The versions alternated in each series. The first three ran on an otherwise idle 32-vCPU machine, whose host was busy during the first. The last ran on 12 cores of a loaded machine, with a log of calls.

| Series | Per get | 275d141b | 6f1dac10 |
|---|---|---|---|
| The same command, 8 runs | Packets | 17, 16, 17, 11, 17, 11, 15, 18 | 13, 13, 16, 13, 15, 16, 17, 13 |
| | CPU ms | 1.56 to 2.77, median 2.44 | 1.94 to 2.72, median 2.16 |
| That row 12 times on each of 3 clusters | Packets | 10 to 16; 7 rows have 13 or more | 10 to 15; 6 rows have 13 or more |
| | CPU ms | 1.12 to 1.80 | 1.09 to 1.60 |
| Then 50,000 gets on each cluster | Packets | 10, 10, 10 | 10, 10, 10 |
| | CPU ms | 1.23, 1.20, 1.14 | 1.17, 1.15, 1.15 |
| 30,000 gets, 3 runs | Quorum reads | 0.14, 0.13, 0.18 | 0.10, 0.06, 0.09 |

The log shows which calls add the packets. These are a row with the fewest packets and the row with the most, of 12 rows of 1,188 gets on one cluster:

| Calls | 275d141b, 10 packets | 275d141b, 17 | 6f1dac10, 10 | 6f1dac10, 19 |
|---|---|---|---|---|
| `GetObject` at the leader | 1,171 | 749 | 1,176 | 827 |
| `GetObject` as a quorum read | 18 | 524 | 14 | 567 |
| Its requests for positions | 144 | 4,115 | 112 | 4,482 |
| `storage.Read` | 1,189 | 1,221 | 1,189 | 1,205 |

A third of the lookups of an expensive row never go to the leader. A gateway [bypasses](leaderless-lookups.md) a server once hedges have answered a quarter of its lookups, averaged over 16.
Five wins in a row suffice, so one delay of the leader's server beyond 5 ms can do it under 32 concurrent gets. During the bypass only one lookup in 16 samples the leader, and each quorum read costs 8 more calls.
These rules are the same in both versions. What delayed the leader was not traced.

Packing and collection add no calls worth counting: every other method has fewer than 25 calls in a row. A periodic task at a node's age of 5 s was a wrong guess, since the expensive rows fall at any age.
Packets thus do depend on the machine's load, and a comparison of small gets needs a row of several seconds.

## The cost of the fixes up to c9276ab9

275d141b and c9276ab9 alternated on 32 otherwise idle virtual cores, with a warm cache. `bench/request-cost.py --sizes-kib 4 --operations put,get,delete,latency` ran four times each, and `bench/split-limit.py --nodes 30 --volume-mib 256` three times.

| | 275d141b | c9276ab9 |
|---|---|---|
| CPU ms per put | 4.36, 4.17, 4.02, 3.90 | 4.35, 3.95, 4.20, 4.01 |
| Per get | 1.21, 1.23, 1.22, 1.13 | 1.15, 1.19, 1.25, 1.13 |
| Per delete | 1.52, 1.54, 1.48, 1.25 | 1.58, 1.39, 1.50, 1.31 |
| Collected objects per second | 3,751, 3,265, 3,588, 3,137 | 6,632, 6,152, 5,573, 6,417 |
| Open-loop get p99, ms | 10.7, 9.4, 10.0, 8.6 | 8.2, 9.7, 42.1, 8.2 |
| Open-loop put p99, ms | 42.0, 23.6, 34.9, 25.6 | 26.4, 25.5, 78.3, 26.2 |
| Capped split, s | 14.2, 14.1, 14.9 | 12.6, 12.7, 12.7 |

The requests show no cost beyond the noise. The new version's third run, with the high p99, was not traced; its virtual cores waited 9 s for the host.
The runs of the split included the open loop too. The host delayed three of those six by over 100 CPU seconds, and their get p99 was 106 ms on 275d141b, and 24 and 80 ms on c9276ab9. The other three had 7.7 and 8.9 ms, against 9.3.

## The cost of the fixes up to 9319b055

The same method, three runs each. The split ran without the open loop.

| | 275d141b | 9319b055 |
|---|---|---|
| CPU ms per put | 4.01, 3.64, 3.59 | 3.54, 3.93, 4.00 |
| Per get | 1.16, 1.16, 1.12 | 1.10, 1.13, 1.14 |
| Per delete | 1.30, 1.40, 1.29 | 1.20, 1.36, 1.34 |
| Puts per second | 2,402, 2,519, 2,545 | 2,641, 2,307, 2,272 |
| Collected objects per second | 3,999, 3,717, 3,769 | 7,304, 6,589, 6,715 |
| Open-loop get p99, ms | 9.9, 9.7, 8.6 | 7.6, 8.0, 8.4 |
| Open-loop put p99, ms | 32.3, 36.5, 21.4 | 22.1, 22.2, 31.4 |
| Capped split, s | 14.0, 14.3, 13.5 | 11.9, 13.1, 12.3 |

The median rate of puts is 8% lower, but the ranges overlap, and three runs do not tell that from noise. The split takes 0.88 times as long.
