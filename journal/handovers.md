# Handovers for faults, not for load

## Problem

A host whose timers or syncs averaged 15 ms gave away all its leaders. On 3,960 nodes, packing caused that delay, followed the leaders, and overloaded their successors: 23,300 handovers in 19 minutes.
Without that rule the same `gc` made 53. The [local reproduction](control-budget.md) needs servers of unequal speed, because a successor had to be 8 times faster: 224 handovers, against 7 and 28 on equal ones.

## Options

| Option | Verdict |
|---|---|
| No handover for slowness | A slow disk would delay its tablets for good |
| Only the duration of syncs | A sync passes through the run queue several times, so load inflates it too |
| The delay that the process's own CPU use cannot explain | Chosen, with one leader at a time, and 30 s in which a host that was faulty takes none. By itself: 5 handovers instead of 224, and 1 other election instead of 40 |

By itself it made the typical second worse (p99 548 ms instead of 62), since the leaders now stay on the slow servers. It needs the budget.
The handovers that remain were not attributed. Each run began with a cold start, after which the hosts equalize their leader counts.

A process that uses an eighth of its cores can explain any scheduling delay, since it may share them. Such a host keeps its leaders even if another program takes its CPU. Quorum reads cover its lookups, but its writes wait.

## The other causes

| Cause | Finding |
|---|---|
| The root is unreachable | The last check before the handover had a fixed timeout, which a starved process could miss. Starvation now extends it |
| Storage nodes are unreachable | By the code, the health table's timeouts discount starvation already. Unchanged |
| Elections by late timers | A timer's goroutine runs next, so its lateness omitted the run queue. The ticker now passes through that queue. No run of the reproduction had an election with the budget. **The load phase of `BenchmarkSite` still had 11**, and no handover, on 32 cores at a load average of 110 to 197 |
