# Lookups that do not depend on one server

## Problem

On 3,960 nodes, [one slow metadata server of 33](site-run.md#the-second-run) was the slowest call of three quarters of the slowest 1% of the reads. In a later run on noisier machines, three servers were that of 60%.
A read passes through its leader's machine four times, and each server has 3% of the reads.

The [quorum read](quorum-reads.md) was meant for that, and had four defects:

- Listings, which are almost half of the site's reads, never used it.
- Its delay was the 97th percentile of all lookups, so a server with 3% of them set the delay of its own hedge.
- All 12 members ran the read and sent their answers, which made it too expensive to use often.
- Each one started probes, which wake an idle tablet for 3 s.

## Design

**One member answers, and the others report where their logs end.** A log that is as high as those of a quorum holds every committed entry; that is Raft's rule for elections.
A position comes from the status that a replica publishes before its messages, so it needs neither the replica's goroutine nor its disk. Nine members are asked, by their round trips over all tablets.
If the reader is late, lags or has an unapplied write to a key of the read, the member with the highest log is asked next. The positions stay valid, since they were taken after the read began.

**The delay is twice the mean duration of a quorum read,** and at least 5 ms. That duration rises with a delay of the router or of all servers, and not with that of one.

**A server is bypassed** while the hedge answers over a quarter of its reads. One read in 16 still goes to it.

A member now also refuses if the root has recorded a later membership than its own. The leader's path had that check, and the old quorum read did not.

## The model

`go test ./test/lookup -v -servers 33 -tablets 132 -gateways 8 -phase 10s` runs real hosts and routers in virtual time, at the site's rates. A link's delay is log-normal, with a median of 0.8 ms and σ = 1.
A server handles one packet per 100 µs and a gateway one per 20 µs. A normal machine is paused for 1% of the time, a busy one for 6% and a slow one for 55%, in pauses of 10, 15 and 20 ms in the mean.
Those values were chosen to resemble the site's percentiles, and not measured. Each figure is one run of 21,000 reads; repeated runs differed by up to 2 ms.

| Each adds to the previous | p50, ms | p99, no slow server | 1 slow | 3 slow | 1 slow, all busy | Packets per read: servers, gateway |
|---|---|---|---|---|---|---|
| The leader alone, as listings were | 6.8 | 25 | 50 | 134 | 78 | 40, 2.2 |
| The old hedge, as lookups were | 6.9 | 22 | 27 | 31 | 43 | 44, 3.0 |
| Positions and the new delay | 6.8 | 18 | 19 | 21 | 24 | 44, 6.1 |
| **Bypass if the hedge wins** | 6.8 | 17 | 17 | 16 | 19 | 44, 6.9 |
| Instead, bypass if the leader is late; rejected below | 4.0 | 14 | 12 | 14 | 15 | 31, 17 |
| The same with one spare member instead of two | 5.4 | 15 | 16 | 16 | 18 | 34, 12 |

The model does not reproduce the site's GET tail with the old hedge: 43 ms at worst, against 97 to 148.

## The site refuted the model's favourite

A bypass of every server that is often late makes almost all reads quorum reads. That removes a round trip and a third of the servers' packets, and was the best variant of the model.
The variants then ran side by side on the site's 8 gateways, in three rounds of 26 s without a wave. The hypervisor took 15% of the machines in the mean, and far more of some gateways.

| Variant | Samples | LIST p99, ms: median and range |
|---|---|---|
| Before | 4 | 288; 119 to 446 |
| Positions and the new delay | 5 | 92; 43 to 108 |
| Also a bypass if the leader is late | 12 | 155; 27 to 1,373 |

The samples are few and from unequal machines, but the bypass did not lower the median latency either, and the servers' CPU use only from 39 to 37%. The gateway's machine is the scarcer one there.
Its own stalls make every leader look late, and the bypass then gives it eight times the packets. With busy gateways that need 120 µs per packet, and 3 slow servers, the model agrees:
p99 is 77 ms without a bypass, 91 with this one, and 79 if the hedge has to win. So the hedge has to win, which a stall of the router does not cause. That last variant was not part of the comparison on the site.

## Real processes

18 nodes with 36 tablets on a machine of 32 vCPUs that ran nothing else, 4 KiB objects in memory, `restripe bench run` for 5 to 8 s, alternating. The new version still had the rejected bypass, and 500 quorum reads a second at any load.

| Load | Before | After |
|---|---|---|
| 900/s with 2 nodes stopped for 30 of every 50 ms: GET p99, ms | 19, 13, 27 | 9, 13, 14 |
| The same: LIST p99.9, ms | 21, 8, 39 | 8, 8, 8 |
| 900/s without a fault: GET p99, ms | 4.9, 4.3, 3.7 | 4.8, 4.4, 4.0 |
| 32 clients: GET/s | 10,071, 10,224, 11,176 | 9,733, 10,780, 10,091 |
| 512 clients: GET/s | 17,245, 18,322, 19,227 | 16,482, 19,031, 16,836 |
| 64 clients, 1,000 keys: LIST/s | 1,231, 1,472, 1,640 | 1,341, 1,403, 1,377 |

The stopped nodes did not lead tablets in every run. Saturation lost up to 8% in the median, so views now use up the same budget as quorum reads: a router with 4,500 views a second hedges only for a leader that answers nothing.

The final version was measured only on a busy machine, with the 18 nodes and the client on 4 shared cores, alternating:

| Load | Before | After |
|---|---|---|
| 500/s with 3 nodes stopped for 60 of every 100 ms: LIST p99, ms | 67, 42, 76 | 17, 21, 20 |
| The same: GET p99, ms | 42, 31, 70 | 27, 27, 35 |
| 64 clients: GET/s | 2,126, 2,373, 1,916 | 1,768, 2,356, 1,535 |
| The same: GET p99, ms | 106, 85, 131 | 111, 85, 139 |

**The cost is up to a fifth of the peak rate where all processes share a few saturated cores.** Each router has only 700 views a second there, so its budget does not bind, and the hedges probably take the time of other requests.
A limit on the share of hedges would prevent that, but such a limit was the old defect. Suspending them while the router's own goroutines wait for a processor was not tried.

## Failed, and not built

| Option | Why |
|---|---|
| The mean of quorum reads decays while there are none | On a uniformly slow cluster the delay fell below the leader's, and 18% of the reads became quorum reads. One read in 64 now is a sample |
| Measuring only the quorum reads that win | Not tried: it would measure the fast ones, and hedge everything in an overload. A read that has lost sends nothing more, and still waits for its replies |
| Moving leaders off a server that gateways find slow | Reads no longer need it. Writes and waves still wait for such a server: its own CPU use explains any scheduling delay to [the fault detector](handovers.md), so the site had only 3 such handovers. Steal time would be the signal, but it moves between machines within minutes, and no run was left to show that the handovers end |
| One confirmation for the reads of many tablets | The estimate of [message batching](message-batching.md#on-33-servers) still holds: a server has a read every 15 ms |

## What stands in the way

On the site, bare TCP between the same machines had a p99 of 64 to 118 ms in that run, and of 32 to 63 in the one before. A GET needs two such round trips through its gateway's machine, which no choice of server avoids.
A read of a key that was written within the last 200 ms may still wait for a slow leader, because followers learn of a commit with the next message.

## Checks

The replica simulator runs the new rule beside its faults, old disks and changes of members, and requires every confirmed answer of any member to be current. 600 seeds passed.

| Mutation | Caught by |
|---|---|
| The reader's log is not compared with the quorum's | 28 of 30 seeds, two scenarios and a unit test |
| An unrecovered member gives a position | 10 of 30 seeds, and a scenario |
| A superseded member counts | A scenario |
| Logs are compared by index, without their terms | A unit test only |
