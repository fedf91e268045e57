# Control traffic, and an overload that sustained itself

## Problem

With 20 nodes, their gateways and their metadata servers on one core, a split made clients time out, [even when the wave was almost stopped](scheduler.md#the-rate).
And a split at a cap of 1.25 MB/s took 245 packets per MiB, where the target is 60. `bench/small-machines.sh` repeats both.

The machine's load average was 100 to 250, and the speed of the core varied by a third between runs. So each run gives the share of the core that its clients needed without a wave.
Calls and packets per method come from a temporary patch that read `TCP_INFO` at the end of each call. Each figure is one run unless there is a range.

## The overload

The wave only starts the backlog. Four mechanisms then raised the cost of a request as soon as it was late, until the core carried 22 of the 40 requests a second.
The profile was flat, so they showed in counts and in the collector's trace.

| Cause | Evidence | Replacement |
|---|---|---|
| The heap's headroom followed the allocation rate, which falls when a process starves | A gateway with 54 MB live had 5 MB of headroom, and collected almost continuously. Collections took 12 to 17% of the core | The headroom is at least the live size, up to the same 48 MiB. 3 to 6% |
| A router probed all 8 members after a fixed 150 ms, and every 10 ms in a handover | 100 to 375 probes a second beside 36 lookups, and 34 handshakes | Both follow the probes' round trips, and a leader that still replies is not probed. 20 to 46 a second outside handovers |
| A leader repeated a read to all members after a fixed 2 ms | 22 messages for a read instead of 8. Raft had 4,900 of 7,700 packets a second | Three times the mean wait. 2,400 packets, together with the polls below |
| A gateway's slots expired after 2 s of wall time, and it added slots whenever few goroutines were runnable | It started 37 GETs a second while about 10 ended, with 30 handshakes a second | Late timers extend the slots and stop new ones |

| Version, split of 1 GiB | Requests/s | Core without a wave | Split | GET p50, p99 | Refusals |
|---|---|---|---|---|---|
| Before (a4d51c2) | 40 | 71% | 210 s | 31 s, a miss | 2,808 |
| Before | 55 | 98% | 156 s | 54 s, a miss | 2,992 |
| The first three changes, and the cheaper polls | 55 | 66% | 28 s | 0.1, 4.3 s | 0 |
| The same | 80 | 79% | 42 s | 1.0, 7.9 s | 0 |
| The same, 1.75 GiB | 55 | 70% | 105 s | 2.1, 15.6 s | 0 |
| And the gateway's slots, closed for 1 s after a late timer | 55 | 66% | 27 s | 0.2, 2.5 s | 0 |
| The same | 80 | 78% | 34 s | 0.1, 4.7 s | 0 |
| And a lowest share of 1/4,096 of the cap, not 1/256 (not kept) | 55 | 76% | 22 s | 0.1, 1.3 s | 0 |
| The same | 80 | 85% | 34 s | 0.5, 3.6 s | 0 |
| Chosen: slots closed for four times the lateness, lowest share 1/256 | 40 | 44% | 25 s | 0.1, 3.0 s | 0 |
| The same | 55 | 57% | 31 s | 0.2, 3.7 s | 0 |
| The same, with quorum reads | 40 | 58% | 33 s | 0.1, 7.6 s | 0 |
| The same | 40 | 57% | 32 s | 0.04, 5.8 s | 0 |
| The same | 80 | 78% | 25 s | 0.1, 2.6 s | 0 |

No node of the chosen version was marked down. The first three changes were not separated by their effect on refusals. Two earlier runs had 5 threads per gateway, and so 40 slots.
With only the polls and the repeated reads changed, the cluster collapsed without a wave. With the heap and the first kind of probes too, it collapsed in the split, which led to the other changes.

**Requests still take seconds.** The kernel shares the core equally, so a gateway that needs a tenth of it starves while the other nodes see little delay and keep their share of the cap.
The gateways' own storage roles fall to 1/256 of the cap, which still allows this cluster about 10 MB/s, the rate of the slowest runs. The lower floor helped, but no refusal needed it,
and it would slow repair and scrubs 16 times on any machine that other programs overload. Passing a gateway's delay to the nodes of its machine was not built, because that floor would limit it too.
Clients that need nearly the whole core can therefore still outgrow a long wave.

## Packets

Each row adds to the one above.

| Change | Idle cluster, packets/s | Split, packets per MiB | Busiest second: sent, received |
|---|---|---|---|
| Before, three runs | 1,919 to 2,209 | 237 to 276 | 113 to 141%, 107 to 137% |
| Polls of the map, and the root's periodic tasks, read without a quorum | 1,153 | 211 | 112%, 111% |
| A wave uses the detector's probes; followers read clocks every 20 s; the CLI polls an old wave less often | 993 | 202 | 107%, 111% |
| The caps count the control class; only a chosen successor sends 16 KiB of padding | 992 | 208 | 104%, 95% |
| Reads are repeated, and members probed, after measured round trips; two runs | 970, 1,021 | 191, 195 | 98 to 109%, 97 to 106% |
| A tablet's builds commit at different times; four runs | 940 to 1,038 | 187 to 192 | 97 to 105%, 94 to 99% |
| Bursts leave twice the control bytes of the last second; six runs | 914 to 1,110 | 187 to 198 | 94 to 99.4%, 94% |

In the four runs that were examined, the excess was on a tablet's leader, and most of its control bytes were Raft appends. The split took 42 to 47 s before and 44 to 49 s after.
With `compare.sh --measure cap` at 2 GiB, the busiest second fell from 96.0 to 97.8% to 95.4 to 95.6%, and the split took 25.7 to 29.3 s instead of 24.5 to 24.9 s.
Other changes landed between those versions. Control traffic needs no credit, so this is a margin and no proof.

| Other design, each alone on the fifth row | Packets per MiB | Why it was not kept |
|---|---|---|
| Raft streams last 10 s instead of 1 s | 165 | A dead connection would be replaced after 13 s instead of 4, and reports of a full disk would be as late |
| Batches four times as large | 237 | The split took 88 s, and control traffic is paid per second |

**The target of 60 is missed.** In the steady part of the split, at 24.5 MiB/s:

| Source | Packets/s before | After | Per MiB |
|---|---|---|---|
| Conversion connections | 1,286 | 1,400 | 57 |
| Raft | 2,427 | 1,855 | 76 |
| The root's probes | 303 | 188 | 8 |
| Polls of the map | 90 | 107 | 4 |
| Clocks | 164 | 73 | 3 |
| Jobs, leases, summaries and the rest | 144 | 184 | 8 |

The whole run has more, because its start, its tail and the CLI are included. The conversion alone leaves 3 packets per MiB, or 70 a second, and the detector's probes need 190.
Five tablets of 8 members exchange 700 packets a second in heartbeats at 200 ms, each with its own acknowledgement, and the rest of Raft is reads, commits and the change of streams.
All of that is paid per second, not per byte, so 60 would need slower failure detection or a higher cap.
