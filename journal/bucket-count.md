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
