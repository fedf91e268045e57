# Status and the tablet count in a large cluster

## The problem

With a million volumes on 1,000 tablets, `status` took 11 s in a wave and 40 s in a repair. It ran one or two rounds of probes, and then asked each
leader to refresh its index. That takes the index's mutex, which the scheduler holds across a quorum read and while it waits for a slot for bulk work.
The slowest of 1,000 leaders set the time, and one tablet without a quorum failed the command with an error that named no node.

## Options

| Option | Verdict |
|---|---|
| Try an exact summary for 200 ms, then fall back | Not built. 1,000 such waits exceed a second at 128 calls at once, and the figures would depend on timing |
| The root caches every tablet's summary | Not built. It needs constant polling, and the cache is empty after the root's failover, when it is needed most |
| Published summaries in every cluster | Not built. Scripts read `logical_bytes` right after a write, and an exact answer is cheap in a small cluster |
| Published summaries and a deadline, in large clusters only | Chosen |

A published summary must never make a degraded cluster look healthy. A volume loses redundancy only when one of its nodes changes in the map or a commit
records damage. So a summary carries the map and the count of such commits from before its pass, and a difference in either is a problem in `status`.
Treating any changed volume as a difference would make a cluster unhealthy for a whole wave.
`wait healthy`, `node declare-lost`, the check before a stop and the metrics keep the exact report, because they act on its completeness.

## Measurements

`go test ./test/scale -run '^$' -bench ControlPlane -benchtime 1x -v -nodes-per-rack 30 -servers 8 -tablets 128 -volumes 128000`, one run each on 24 cores
shared with other jobs. The load differed widely between the runs, as the first row shows, so they give no ratio. The full size was not run again.

| | Before | After |
|---|---|---|
| Restart of all servers, until healthy, which this change does not affect | 5.6 s | 13.3 s |
| `status`, idle | 0.23 s | 0.08 s |
| In a merge | 0.29 s | **1.32 s**, without 9 late tablets |
| With a rack down | 0.26 s | 0.44 s |
| In the repair of two racks | 1.54 s | 0.37 s |

The load average was about 200 in the second run. The deadline bounds only the wait for tablets and nodes. The client's connection, the root's own
quorum read and the transfer of the map are outside it, and which of them took the rest of the 1.32 s was not traced.

## Status in a rack loss

Rehearsals of the site run had 1 to 3 incomplete calls per rack loss. The code shows four causes.

| Cause | Change |
|---|---|
| Each change of a node outdates all summaries until the next pass, some milliseconds later | The leader starts that pass and waits up to 0.7 s for it |
| A tablet's leader was in the rack, and an election takes 0.7 to 1.1 s | The deadline is 1.2 s instead of 0.7. Only a call with a late tablet takes that long |
| A delegate was in the rack, so its 120 nodes in other racks were unknown | The nodes without an answer are probed again through their secondary delegates |
| The rack's nodes do not answer, and are not yet confirmed to be down | None. For those 4 to 6 s, unknown is the truth |

## Using the whole deadline

A later run on 3,960 nodes, of whose machines the hypervisor took 15% in the mean, had 11 incomplete calls of 472.

| What they lacked | Calls | Change |
|---|---|---|
| A voter of a new leader, or a current summary | 2 | The root asks that tablet again every 100 ms until the deadline. It had kept the first answer |
| 1 to 13 nodes, after 0.9 to 1.3 s | 4 | A third probe. A delegate hands over a late answer only with its next call |
| One or two tablets, after 1.6 to 1.7 s | 2 | The deadline is 1.4 s instead of 1.2. The client took up to 0.5 s beyond it, so it cannot rise further |
| 121 to 810 nodes, in two cases after more than 2 s | 3 | None. In a rack loss, unknown is the truth for some seconds, and a stalled root misses any deadline |

The changes follow from those records, and their effect on a site was not measured.

## Audits after a restart of the metadata servers

This was not reproduced. A node's epoch, which triggers audits, rises only when its process restarts or its disk fails a check, and no longer when it is wrongly marked down.
`TestStatusOfLargeCluster` now checks the epochs after all servers restart, and passes with all its processes on 2 cores.

## The tablet count

Storage nodes join after `init`, so the seeds are the only measure of size. Seeds that also store shards do not count, because a small cluster may give every node every role.
The sizing rule allows 30 tablets per server, but keys are hashed, so each listing calls all tablets of its bucket and a small bucket opens volumes in all of them.
4 per server hold 6.6 billion objects on 33 servers, with 132 calls per listing. Making a listing independent of the count needs buckets that grow, which is not built.
With many tablets each opens fewer volumes: 264 of a kind on 132 tablets instead of 528, and 1,000 on 1,000 tablets instead of 4,000.
