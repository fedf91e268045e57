# The speed of `gc`

## At the site

`gc --wait` took 194 s, where its bytes and the caps allowed 76. [The breakdown](time-breakdown.md) blamed large tablets whose passes run one after another, and proposed overlapping them.

The bytes said otherwise. It moved 37 GiB, which needs 83 GiB or 45 s, and sent 140 GiB. The site run lowers the pack delay a few seconds before the command, so every tablet had begun a background pass.
The request sealed the destinations of those moves. They ran to their end, failed, and only then did the requested pass move the same rows ([F1110](bugs/f1110-doomed-moves-delay-gc.md)).
That cause is inferred for the site, from the order of its steps and its bytes. The simulator shows the same excess once `site-gc` has that order.

A move is now cancelled within a second of the seal.

The runs are `site-gc` at a quarter of its sizes and caps. A temporary patch kept the site's 18 handshakes per host and second, and scaled the limit of 256 moves per tablet with the hosts.
Without it the minimum of 6 handshakes set the time, 163 s. Each cell is one run, in virtual seconds. The limit is the mean host's packing bytes over its cap. No second exceeded 97.5% of the cap.

| Hosts, and a tablet's equal share of moves | Before: time, limit, MiB sent | With the cancellation |
|---|---|---|
| 16 of 30 nodes, 34 | 123, 81, 4,733 | 91, 56, 3,286 |
| 44 of 8 nodes, 60 | 112, 72, 11,729 | 66, 45, 7,454 |
| The same with another seed, 16 | 106, 72, 11,734 | 72, 47, 7,842 |

The time falls by 26 to 40%, and is 1.5 to 1.6 times the limit. **That ratio was 1.5 before too:** the limit counts wasted bytes, and falls with them. Against the new limit, the old times are 2.2 to 2.5.
The simulator lacks the site's slow machines, and its busiest host has 1.2 times the mean's bytes instead of 1.5. At the site, twice the new limit is about 100 s.

| Option, on top of the cancellation | Seconds on 16 hosts (91); on 44 (66) | Verdict |
|---|---|---|
| The handshake rate of a conversion, 57 a second | 94 | No gain |
| An equal share of 8 or 16 moves, so that they end one after another; of 10 | 84, 84; 68 | No gain at the larger size |
| Keeping the background moves, with their destinations open | | Not built. Each row with a member that the request frees would be copied again, and a cancellation wastes only the bytes so far |
| Overlapping passes | | Not built. In the traces a request's moves are in one pass, unless its leader changes. The site's first pass was the background one |

What remains is the busiest host, the rows of the largest tablet beyond its limit of moves, and a planned handover, which starts no move until the running ones have ended.
Tablets that have finished also compact their last sparse destinations in the background, beside the others.

## One bucket of small objects

[An earlier trace](request-regressions.md) found that one tablet now does the work of four. Its commits are serial. Of 1.56 s for 4,992 objects, about 0.65 s were the latency of 66 commits that larger ones avoid,
and most of the rest was reads and writes of the leader, which evaluates each read twice. Each object took five scans, four of them for records that only a multipart or a large object has.

The figures are objects a second in the `gc` row of `bench/request-cost.py --load-mib 1280 --sizes-kib 4`, on 32 cores, in 6 alternating runs. Each row adds to the one above.

| Version | Median (range) | CPU ms |
|---|---|---|
| 9f8698c | 6,014 (5,627 to 6,432) | 2.07 |
| Before, in another series, in which 9f8698c had 6,015 | 3,144 (3,048 to 4,014) | 1.45 |
| Two scans replaced by deletions | 3,436 (3,175 to 3,965) | 1.40 |
| No scan for the parts of a PutObject | 3,795 (3,433 to 4,241) | 1.20 |
| Up to 4 turns, or 256 records, per commit in a process without clients | 4,504 (3,295 to 5,023) | 0.98 |
| Only the methods of gateways count as clients | 5,503 (5,268 to 5,607) | 0.89 |

The larger commits alone gained 8%, as in the earlier trial. A trace showed why: the calls of range transfers, and of the collection itself, counted as clients for up to 2 s each.

Beside clients a commit still has 64 records and a turn of its own, so it is only cheaper than before. Their latency was not measured again.

| Not kept | Objects a second, 3 runs on a noisy host | Why |
|---|---|---|
| 2 or 4 concurrent transactions | 1,812 to 3,914; 1,511 to 3,893 | The members of a packed row would conflict, and that is the usual case |
| One scan per table over the IDs of a batch | | Not built. It could cross any number of tombstones in the tablet's Raft loop |

The rate remains 8% below that of 9f8698c, whose four leaders worked in parallel.
