# Unknown is not an outage

## The problem

On 4,000 nodes with 33 overloaded metadata servers, all of them running, `status` showed "0 B logical", "Fault tolerance: -7" and "tablet 1 has no quorum".
During background packing it lacked two thirds of the data. A node that missed the report's deadline of 0.7 s counted as absent, so 12 late voters gave 0 - 7,
and a late tablet counted as empty.

The same kind was found in five more locations, by reading:

- Late gateways gave "S3 is unavailable".
- A tablet that had just answered through a quorum could have a negative tolerance, because its voters lagged.
- A new leader answered with an empty summary until its first pass.
- `convert --wait` and the wait for a rebalance failed once they had read "blocked" for 3 s, although nothing refreshes that record while a tablet is late.
- The check for failed deletions used the report for display, which omits late tablets, and in a large cluster the very field that it tests.

## Options for the last figures

| Option | Verdict |
|---|---|
| A longer deadline | Not built. The collapse lasted 19 minutes |
| A cache in the client | Not built. A new process has none, and the dashboard and the command would disagree |
| A cache in the root's leader | Not enough. The run had 23,300 handovers, and each would empty it |
| Every leader pushes its summary to the root | Not built. It needs a second path beside the existing poll |
| The root's leader caches each answer, and stores changed totals once a second | Chosen. Without requests it polls every 10 s: 13 calls a second at 132 tablets |
| A follower answers from its stored state while the root has no quorum | Not built. Scripts rely on the failure of `status` then, and its error names the servers to start |

`Report.Summary` has only current answers, and `Report.Totals` adds the last known ones. Outages and problems come from the former, and figures from the latter,
so stale figures decide nothing. `min_fault_tolerance` stays a number, and each unknown is also a problem, because programs compare the one and test the other for emptiness.

## Measurements

The cluster of `test/scale` with 3,960 storage nodes, 12 metadata servers and 132 tablets ran on 4 cores that other jobs shared, without volumes or clients.
20 calls from new clients took 0.34 to 1.36 s, with a median of 0.60 s. Six had an unknown. Two had 4 and 10 stale tablets, with figures up to 3.2 s old.
None lacked a tablet, and all had a tolerance of 3. The earlier code was not measured beside it.

With 13,200 volumes, the same cluster had not become healthy 3 minutes after the restart of all servers, at a load average of 92, and `status` failed with
"none of its members answers". So the time at this size with data and clients is not measured, and a root that is too slow to answer still fails the command.

## Alerts

After a failed poll `/metrics` has one series, so Prometheus ends the others and restarts each `for` duration. One failed poll in 9 minutes suppressed every alert with a longer duration.
Exporting the old values would not cover a failed scrape or a restart of the dashboard, and `keep_firing_for` does not cover pending alerts. Each rule now reads `last_over_time` of 5 minutes.
The opposite case existed too: single successful polls restarted `RestripeUnreachable`, which now also reads the share of failed polls.
