# The script of the site run

## Question

Does the present engine meet its targets on 3,960 storage nodes with cores of their own, with listings, deletes and background packing? One machine cannot say:
`BenchmarkSite` at that size needs about 14 cores for 300 requests a second, and the site sends 2,240. The run costs 8 core-hours a minute, so it must not need a second attempt.

## Options

| Option | Verdict |
|---|---|
| One `bench run` per phase, as in `bench/cohort.sh` | Rejected. The gateways need a barrier, each phase starts with cold connections, and a stall between two phases goes unseen |
| Clients that run throughout, and a report that assigns each request to a phase by its time | Chosen. It needs clocks that agree within a second, and `bench run --samples`, because percentiles per second cannot be combined |
| `status`, `bench check` and the phases on a gateway | Rejected. Parsing the status of 4,000 nodes would delay that gateway's client, so they have a machine of their own |
| One split, with the rack loss | Rejected. Its share of the cap includes the repair delay, so a split without faults comes first |

## Rehearsals

`bench/site/rehearse.sh`, on 32 vCPUs with a load average of 60 to 200, so the times say little.

- With exactly 12 metadata servers, `wait healthy` never returned after the rack loss: no server could replace the lost voter. `deploy` now refuses such a layout.
- With 200 Mbit/s per machine, `gc` took 136 s for 0.3 GiB. For the last 70 s only 4 or 5 rows were moving, at about 20 s each. The cause was not traced.
- Splits of 1.7 GiB reached 62 and 64% of the cap, and 72 and 78% from 10 to 90% of their bytes.
- With 510 nodes, 30 to a machine, a split of 3 GiB took 15 s at 54% of the cap. The two merges took 13 and 17 s, of which 5 and 12 s followed 99% of their progress.
- In each, `status` had unknowns in the rack loss, in 1 to 3 calls. The report counts those as incomplete.

## The elections of the local benchmark

`BenchmarkSite` had 11 elections in its load phase, in two runs. In the second, each followed a planned handover. Handovers now log their cause.
In the rehearsal, all that occurred without a fault had the cause `balance`: the first leaders are random, and a host accepts leaders from 30 s after its start.
