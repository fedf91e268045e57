# Operator trial

Can a new operator run the monthly routine and a rolling restart from the manual alone, with no failed client request?
A language model ran this trial once, at commit 28cd89c, with only the README, `docs/` and `--help`. No person has repeated it.

## Set-up

- 16 one-core virtual machines in 8 racks, with tunnelled networking. Each ran 2 nodes, in two directories of one file system. Two cohorts of 16 nodes,
  3 gateways, `--link-bandwidth 400Mbit`, `init --profile 12+3`. Processor speeds may differ by a factor of 2.
- A 4-core machine ran the clients, the dashboard and HAProxy 2.6, with `retries 0` and a check of `/-/ready` every 2 s.
- From the import to the last removal (161 s): `bench run --rate 20 --mix get:90,put:8,delete:2` and `bench check --concurrency 2 --interval 500ms --max-size 2MiB`.

## Results

| Start (UTC) | Step | Result |
|---|---|---|
| 19:12:18 | Start the servers, `init`, `wait healthy` | Healthy after about 4 s |
| 19:13:21 | `bench load` | 2,018 objects, 1 GiB, 24 s. The cohorts got 663 and 362 MiB |
| 19:13:45 | `cohort import`, 360,000 synthetic rows | Failure rates of 7.91% and 0.81%. Advice: convert the first cohort to 6+3, keep the second |
| 19:13:57 | `advise --apply` | 671 MiB in 18.9 s; the dry run said at least 11.7 s. Chunks per 12: 6.17 read, 3.06 written, 8.15 sent. `convert status` and `/metrics` showed the progress |
| 19:14:16 | Drain one node | 5 s |
| 19:14:43 | Restart all 16 hosts in turn, with the manual's steps | 70 s; about 10 s per gateway host |
| 19:16:12 | Remove the drained node, drain a second, drain and remove a metadata host | 14 s; see the first obstacle |
| 19:16:33 | `bench verify`, `scrub`, `node rebalance`, `bench verify` | All 2,018 objects correct both times |

**None of the 10,193 requests of `run` and `check` failed, and no answer was wrong.** Get p99 was 201 ms, and the slowest request took 693 ms.
The gateways' access logs had no 5xx status.

## Obstacles

1. **Drains mixed the cohorts without a warning.** The last drains left each cohort with 14 nodes, and both were accepted. All 87 volumes became shared,
   and the 12+3 cohort's 485 MiB were split to 6+3: the overhead of that cohort rose from 1.28 to 1.54. `convert status` showed no such wave,
   and `advise` said "keep 12+3". After `drain --cancel` had restored 15 nodes, a rebalance changed nothing about it, and `convert --to 12+3 --dry-run` reported
   blocked volumes. The manual named only room and racks as conditions.
2. `bench check` sent 39 versioned requests per second despite `--interval`, so the total was 63 per second instead of the intended 30 at most.
3. The manual had no load balancer settings, and did not say how to send the dashboard's token. Both were added.
4. Minor output defects: `cohort list` counts a drained node as up, and after 8 s and half of the wave's traffic, `convert status` still said "0 B converted".

## Fixed

| Obstacle | Fix |
|---|---|
| 1: the drain was accepted | It is refused, with the cohort's counts and the consequence. A drain whose cohort shrinks later is blocked. With `--allow-other-cohorts`, whole volumes move |
| 1: a rebalance changed nothing | It returns each shared volume to the cohort with most of its slots, and the policy merges it again |
| 1: the splits were invisible | `status` and the metrics have the shared bytes, and those that sharing takes out of their profile. `convert status` still shows only waves |
| 2 | `--interval` paces the versioned workers too |
| 4 | `cohort list` counts draining nodes apart. `convert status` prints the dashboard's percentage, which also counts network bytes |

Two options were rejected without being built. A rebalance could move a shared volume to any cohort that can hold it, but one dead node of 15 would then
empty its cohort for good. A repair could stay within its cohort, but would leave data degraded until a node is added.
So if both cohorts have 14 nodes, as in the trial, each needs its 15th node back before its volumes return.

The fix exposed another defect: a new volume that was drawn for a 6+3 cohort of 14 nodes went to the 12+3 cohort as 6+3, to be sealed and merged 5 s later.
It now takes the policy of the cohort that holds it.

## Repetition

The steps were repeated on `eeddbe7`, by a model that knew the code: 18 one-core machines with 2 nodes each in two cohorts, and 2 gateways behind HAProxy without retries.
It loaded 400 MiB, imported 360,000 synthetic rows with a byte order mark and CRLF, applied the advice, drained a node, and restarted all 20 hosts in turn in 2 minutes.
**None of the 23,339 requests of `bench check` failed, and no answer was wrong.** A drain of two more hosts, which would have left a cohort 13 nodes, was refused.
At the end 1.3 MiB were in shared volumes, presumably from writes during the restarts.

Not tried in the trial: systemd, HTTPS, the dashboard's page, adding hosts, and any crash.
