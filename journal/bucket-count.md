# Costs that grew with the buckets

| Problem on 9f8698c | Cause | Change | Rejected |
|---|---|---|---|
| A collection of markers cost the root 1.2 CPU s with 5,000 buckets and 31 s with 30,000, ahead of the freeing of garbage | Each page of 256 markers decoded every bucket | An index by ID, and a goroutine of its own | The name in each marker: earlier markers lack it |
| One PutBucketVersioning on 132 tablets stalled the bucket's PUTs for 25 s | Each blocked write repeated the whole change, with two commits per tablet | One run per gateway. A repeated step commits nothing. Lifecycle scans no longer join in | Running the change on the root: a new method, for little more |
| A lifecycle pass took three commits per empty bucket and tablet | Each page committed its cursor | Only due records, every 64th page and the end commit | All phases in one transaction: it would not see the delete markers that it writes |
| 60 LIST/s took GET p99 from 13 to 1,049 ms | Listings held the slots of reads | A queue of their own | |

With buckets still hashed, the change on 132 tablets then took 0.9 s and the slowest PUT 1.1 s. The collection costs the same per bucket with 30,000 as with 5,000.
The separate queue was not enough: 100 LIST/s on 128 tablets still multiplied GET p90 by 4.5, since they share the servers' cores. With ranges it is 1.5.
The burst of connections at a bucket change did not appear in 67 iterations on 256 tablets, and its cause was never traced.

The three indexes of the bucket table are now built together, which replaced a scan of all buckets at each election of the root.

## With key ranges

12 metadata servers as processes, on 32 vCPUs at load averages of 100 to 270. Eight clients sent 15,000 listings, and 1,500 of each other request. The idle rate is the mean of 10 s before and after, and is subtracted. Each size is one run.

| Per request, 4 and 1,024 tablets | Metadata and gateway CPU, ms | Loopback bytes |
|---|---|---|
| List 10 keys | 1.15, 1.25 | 5,300, 5,200 |
| Create a bucket | 9.5, **18.7** | 16,200, **30,200** |
| Enable versioning | 11.9, 17.1 | 21,500, 27,200 |
| Set lifecycle rules, and their pass | 18.6, 23.2 | 28,900, 31,900 |
| Delete a bucket | 17.5, 17.0 | 29,400, 29,000 |

The creation misses the target of 1.5. Those were also the gateway's first calls to most tablets, and its own CPU time doubled only there, so finding their leaders is the likely cause. That was not separated.
The idle rate with 1,024 tablets varied from 1.0 to 1.8 cores, which is an uncertainty of about a quarter in these figures. It was higher while 1,500 buckets existed, and about one leader a second was still moving.

Two earlier runs are of no use, because they began while the new tablets' leaders were being balanced. In one a listing seemed to cost 31 ms, and in the other less than nothing.
A profile showed that each tick of a replica rebuilt its tablet's recorded membership, for 5% of the CPU time. That is now cached. The profile of a listing has no dominant part: XML is 12% of the gateway's time.

With 100,000 buckets, the poll of the usage is a third of the time of the root's leader, and the planners of its own tablets a fifth.

## The first call to a tablet

A gateway's first call to a tablet probed all 12 members, and each reply carried the membership. Each probe also counted as a sign of a fault, which kept an idle tablet sending heartbeats for 3 s.

| Change | Effect in `TestFirstCallProbesOtherMembersOnlyIfOneIsLate`, with 8 members |
|---|---|
| Probe one member, which names the leader, and the others after 10 ms | At most 2 probes instead of 8. A dead first member costs 10 ms, once |
| Those first probes wake no replica | No probe that wakes, unless a member is late |

1,000 creations by 8 clients on 12 metadata servers, at load averages of 50 to 135. Each row is one run, less the idle rate.

| Per creation, 4 and 1,024 tablets | CPU, ms | Loopback bytes |
|---|---|---|
| Before | 11.4, 29.5 | 15,300, 38,000 |
| One member first | 11.7, 23.9 | 15,200, 30,800 |
| The same, in another run | 12.0, 23.6 | 15,000, 25,500 |
| Both changes | 11.6, 21.0 | 16,100, 17,400 |
| Both changes, one client and a new gateway | 20.7, 38.0 | 19,300, 33,100 |

These runs do not show that the target of 1.5 is met, and the CPU time misses it in each. The rows subtract the idle rate in different ways, and with 1,024 tablets that rate varied from 0.5 to 3.6 MB/s, which is as much as the effect.
Three alternating runs with longer idle periods timed out at a load average of 160. The measurement needs a quiet machine.

From the code, the rest is what 4 busy tablets share between requests and an idle tablet pays for each: its own commit and sync, the heartbeats until it is idle again, and the call that releases the request's ID.

## Replicas of unequal tablets

Equal replica counts no longer mean equal bytes. A leader publishes its tablet's size once that exceeds 64 MiB and has changed by a quarter, and a replica weighs its size plus the mean.
Bytes alone would put any number of empty tablets on one server, although each costs ticks and messages. A move must lower the difference of two servers, so moves end.
A replacement for a lost voter is still chosen by count, and the balancing corrects that. This has unit tests only.
