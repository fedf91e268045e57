# Twelve voters

Eight voters cannot both start without 3 and keep a write from 2 or 3 old disks ([K2](bugs/k02-old-disks-and-silent-voters.md), [K15](bugs/k15-cold-start-waits.md)).
With 12, a write reaches 7 and a start hears 9, so they share 4 voters, of which one is intact.

## The recovery rule

More voters alone fix neither bug. The rule took the largest minority as the tolerance, so 12 voters assumed 5 old disks, needed 11 replies, and counted down to 1 as silent voters became lost.
With that rule, 6 of the 7 new tests in `internal/tablet/replica/twelvevoters_test.go` fail.

Above 10 voters the tolerance is now a quarter. Silence lowers the number of assumed old disks only as far as a start without that many requires: not at all for 12, and to 2 for 11.
A declaration lowers it only as far as the remaining voters require. Nothing changes up to 10 voters.

| Option | Verdict |
|---|---|
| Tell the replica the parity count | Rejected on paper: a cold start has no map, so it needs another file, and a default for a lost one. Deriving it from the voter count costs only that 10 voters start at once without 1 instead of 2 |
| Count silence once more than 3 are silent | Rejected: 3 old disks and 4 silent holders are exactly K2 |
| Count a voter whose address another node has taken | Treated as silence, since its disk may only be unmounted |

## Placement

| Question | Choice and reason |
|---|---|
| 3 racks | 8 voters. A rack would hold 4 of 12, and a cold start without it would need an operator, where 8 voters only wait |
| 9 to 11 servers | 8 voters, as before. Growth to 12 is one joint change |
| One of exactly 12 servers is lost | 11 voters, then 10. Falling to 8 at once would bring both bugs back after one fault; keeping dead voters would leave the cluster unhealthy |
| 9 voters | Skipped. They assume 4 old disks, and so wait for one absent voter, which 8 do not |
| A full server without a spare | It leaves, as its replicas would have moved from 8 voters. Growth uses only servers with [ample space](bugs/f181-growth-fills-metadata-disks.md) |

## Cost

Metadata takes 1.5 times the disk space and replication traffic. `BenchmarkCalls` with 16 clients and 8 or 12 hosts in one process, alternately, three times each, on 4 cores that other tests were using:

| Processor time of all hosts and clients | 8 voters | 12 voters |
|---|---|---|
| Commit | 992, 1,031 and 1,099 µs | 1,398, 1,503 and 1,620 µs |
| Read | 197, 206 and 228 µs | 250, 271 and 311 µs |

Rates and latencies varied too much under that load to compare. A cold start without 4 or 5 of a tablet's 12 voters needs `declare-lost`.
In a cluster with many servers, 8 voters would sometimes have included only 3 of those, and started after the repair delay.

## Tests

`twelvevoters_test.go` exists in `internal/tablet/replica`, `internal/cluster` and `test`. The last runs real processes: a cold start with 9 of 12, three old disks beside four silent holders,
drains and a lost rack, and the growth of a cluster of the second release. The random schedules roll back 3 disks with a repair delay under 4 s, and change among 8 to 12 voters.
Tests that need two tablets without a common member now use 3 racks, and so still have 8 voters.

A run on 58e8dcb gave the ratios of the performance page of that time. One on 7d5e66f, on a busier host, gave 0.87 to 1.07 for puts, 0.85 to 0.98 for gets, 0.88 for a merge and 0.84 for a split. The run before it, on addc10b, gave 0.74 to 0.91 for puts, 0.78 to 0.93 for gets, 0.99 for a merge and 0.96 for a split.
