# F1150 to F1153: late probes started an overload that never ended

- **Found by** a model-run `BenchmarkSite` with 3,960 nodes and 12 metadata servers on 5 cores.
- **Symptom.** After 6 minutes, one node had registered. A cluster that had started collapsed after a restart of its metadata servers, and after one delay of its probes under load.
  It then had over 100,000 connections and full accept queues, and most of its CPU time went into dials and handshakes.
- **Cause.** A node that is not probed for 5 s registers and announces itself. A late root makes all nodes do so at once, and four mechanisms turned that into further delay.

| ID | Mechanism | Fix | Test |
|---|---|---|---|
| F1150 | A node called 8 seeds per second, and all seeds once they took 200 ms | It calls one, and a second in turn while they are prompt. It leaves a seed that is paused or gone, but not a slow one. A new node with over 8 seeds does not announce itself | `TestNodeCallsFewerSeedsWhenTheyAreSlow` and the others of its file |
| F1151 | Thousands of runnable handshakes preceded Raft's heartbeats, so leaders changed | 8 handshakes per processor are runnable, on each side | `TestHandshakesWaitForATokenAndCallsDoNot` |
| F1152 | Above 4,096 connections a server closed each after its call, also those of the other servers | Those of storage nodes are counted separately | `TestStorageConnectionsDoNotCloseThoseOfOtherCallers` |
| F1153 | Registered nodes registered again at once, and changed their relay at each timeout | Above 64 nodes, a storage node waits up to 2 further minutes | `TestFewStorageNodesOfALargeClusterRegisterInAShortOutage` |

## What was tried

One run each, on a shared machine. Each row includes those above it.

| Change | Start | Restart of all metadata servers |
|---|---|---|
| None | 1 node after 370 s | |
| One seed first, and the others in turn while it is prompt | 1 node after 60 s, 187 elections | |
| F1151 | 1 node after 48 s, 107 elections. A prompt first seed now hid the overload, and 8 calls per node and second remained | |
| One other seed per round; new nodes are silent | 25 s, 50 elections for 49 tablets | Not reached: it collapsed in the load |
| F1152 | 30 s | No end after 90 s |
| No search while the first seed closes a half-closed connection | 29 s | No end after 50 s: with a full accept queue, that check fails too |
| The search uses that check instead of handshakes | | 69 s. The next `gc` collapsed for 60 s |
| F1153; other seeds only after 30 to 60 rounds | | 38 s. No node registered again in the next `gc`, but that had not ended after 2 minutes on the saturated cores |

A restore must hear of a node within 8 s, also if most seeds are paused ([F22](f22-restore-misses-running-nodes.md)). So no backoff by time can replace the check.
An accepted connection is no sign of life either, because the kernel accepts for a paused process.

## Cost

- Above 64 nodes, a storage node that the map lacks, such as a removed one or one that a restore has missed, notices that after up to 125 s instead of 5.
- A node's second to eighth seeds hear of it within 7 s, or with over 8 seeds after up to a minute. That matters only to a restore that knows neither the node nor its first running seed.
- A first seed that runs but answers no call delays an announcement by a minute.
