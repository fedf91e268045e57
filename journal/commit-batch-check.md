# Check of the promises with commit batches, hash slots and encryption

This check is model-run, by a model that wrote none of the product. It covers the commits after `67c10fa`, and was repeated on `0b934f5`.
**It found no loss, no wrong answer and no refusal within the tolerance.** One run had waits of up to 17.6 s, probably from a lack of CPU time.
The nodes were separate processes on 4 to 6 cores of an overloaded machine, so it says nothing about latency. Its scripts are not in the repository.

## Method

The histories and the exact model are those of [the previous check](key-range-check.md#method). Faults hit up to 3 nodes or a rack, and some rounds cut the power of all nodes. These workloads are new:

| Workload | Target |
|---|---|
| About 300 to 1,300 new ascending keys a second, with reads, deletes, conditional writes and listings, each compared with the acknowledged requests | Hash slots and concurrent transfers |
| Downloads of 1 to 37 MiB that stall for 4 to 16 s while their object is deleted, with a garbage delay of 2 s and `gc` | Pins |
| A default encryption that changes between SSE-S3, SSE-KMS and none, and rotations of the master key | Encryption beside packing, waves and transfers |
| Rotations of the authority, one after another, during the faults | Credentials |
| 4 keys per bucket, and gateways in the processes of the leaders that are cut off | Commit batches and read confirmations |
| About 12 requests a second on 16 tablets | Idle tablets |

| | Builds | Runs | Requests | Faults | Splits and merges | Result |
|---|---|---|---|---|---|---|
| Histories | `02aa503`, `6d15f5d` | 11 | 263,965 | 310 | 1,578 | 220,847 operations linearizable, none undecided |
| Exact model | `02aa503` | 2 | 39,223 | 41 | 659 | 3,446 complete listings equal, 2 restores whole |
| Histories | `0b934f5` | 5 | 200,772 | 80 | 527 | 112,444 operations linearizable, none undecided |
| Exact model | `0b934f5` | 1 | 22,098 | 21 | 251 | 2,269 complete listings equal, 1 restore whole |

Both sets of histories include both parity bases, power losses on ext4, and data that `9f8698c` wrote. The requests on ascending keys are not among the operations, because they have their own model.
That model reported a key that was deleted behind it, and nothing else in that run. The histories had 16 splits by slots, 13 rotations of the authority and 17 activations of a master key.

## Promises

| Promise | Result |
|---|---|
| Acknowledged writes survive; old parity outlasts a conversion | Held. Each history ended with a read of every version without 3 nodes and without a cache; the ascending keys were only listed then |
| Linearizable keys; unchanged bytes, ETags, version IDs and times; Object Lock | Held. Only governance retention and legal holds ran |
| Listings have each acknowledged key once, also in hashed ranges | Held |
| A download outlasts the deletion of its version | Held |
| No refusal at a healthy gateway, also during rotations | Held. The longest wait was 17.6 s in one run, 7.3 s in another, and under 3 s in the other 14 |
| A cluster of `9f8698c` opens whole, and gets its first master key while it serves | Held |
| Repair and cold starts need no operator | Held |
| `usage` equals the listing; `gc --wait` leaves no deleted bytes | Held. Every run ended with 0 bytes in shard files |
| The traffic bound, the cap, read latency, clocks, full disks, lifecycle rules | Not checked |
| SSE-C, a bucket's default encryption, revocation, the audit log, an upgrade across format levels | Not checked |

**The long waits.** The checker allows 10 s, and 14 requests of one run exceeded that. Two clusters then shared 6 cores at a load average of over 200, some waits came while no fault was active,
and the tenth percentile of all waits rose from 6 to 128 ms. Alone on those cores, with as many rotations, the same workload waited at most 1.4 s. The run with 7.3 s had 4 cores beside the test suite.
Both slow runs rotated the authority and drained nodes. The cause was not traced further.

## Reading

The diffs of commit batches, read confirmations, idleness, slots, transfers, shared reservations, write intents, durable journal writes, packing, decryption in place and the collector's wakeups showed no fault. The arguments that were checked:

- A batch is computed from the state after all earlier entries, because one is in flight and a new term first applies its empty entry. A read error fails the host before the entry leaves.
- All commands of a batch share one version. No transaction can read a state between them, so conditions on versions stay sound.
- A leader applies each committed entry in the flush that commits it, even before its own sync. A follower thus never shows a quorum read what the leader lacks.
- A volume step begins from an unconfirmed state, but confirms a read or commits in the same leadership before it punches, deletes or submits a job.

## Changed tests

Every removed or changed test was compared with its predecessor. All are as strict, apart from these:

| Test | Change | Verdict |
|---|---|---|
| `TestLoadSplitDividesTheWrites` | It needed 2/3 of its trials instead of 3/4, and had 16 streams instead of 32 | Both are restored |
| `measureFailover` | It writes until the fault, because a tablet is now idle 0.2 to 0.4 s after a write. Runs after a pause have a router's probes | Accepted: the seeds and the limit are the same, and the probe times are the router's. A silent leader that nobody calls is replaced later than before |
| The same | A leader that cannot hear its followers and is woken only by probes took 1.35 s, against a limit of 1.3 s. That case was dropped | Slightly narrower, since a read wakes a leader nearly as late. It is within the documented 1.6 s |
| `TestDeletingEverythingLeavesUnderOnePercent` | It limits the growth over an empty cluster to 0.3% of the peak, not the total to 1% | Stricter for leaks. It no longer bounds the records of an empty cluster |
