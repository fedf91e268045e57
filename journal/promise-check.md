# Check of the promises

This check is model-run, by a model that wrote none of the product except one line of the disk throttle (`6016767`). It tested commit `eeddbe7`, except where another is named.
The code changed three times during it: `f40cfd1`, `12f6a28` and `eeddbe7` follow `d445577`. They change three constants of the throttles, and what counts as awaiting repair.

The client histories show no lost write, no wrong answer and no refusal within the tolerance. Both simulators passed on `d445577`, and were not run again.
**Read p99 under 50 ms was not shown, and the bound on bytes moved did not hold under very low caps.** See [findings](#findings).

## Method

The client, its signer and its model of S3 were written for this check, and are not in the repository. They share only porcupine with it.
`separate` ran on 18 nodes with 6 HTTPS gateways. `nested` ran on 30 hosts with one role each: 18 storage, 8 metadata and 4 gateway. Two more clusters served the operator's tasks.
All had 6 racks, 64 MiB volumes, links of 400 Mbit/s, a repair delay of 8 s and a garbage delay of 3 s. Up to 4 clusters and the simulators shared 12 cores of a busy machine, over loopback.

The load was open-loop, at 80 to 100 requests a second on skewed keys of an unversioned bucket and of one with Object Lock. It had plain, conditional and multipart writes, repeated completions, copies of objects and parts,
deletes of keys and versions, locks, ranged reads, listings and new buckets. Every byte, ETag, version ID and modification time was compared. Waves ran in both directions, and were paused, cancelled and reversed.
Each fault hit a rack or 3 nodes in a running wave: a kill, a pause, a rollback of the directory, an empty directory, or a mix. At the end every version was read, with a rack down and again with all nodes, or after a restore.

| | `eeddbe7`, 4 runs | `d445577` to `12f6a28`, 5 longer runs |
|---|---|---|
| Requests within the tolerance, refusals | 111,005, 0 | 417,983, 0 |
| Keys: linearizable, not linearizable, undecided | 5,155, 0, 0 | 13,735, 0, 0 |
| Slowest request, at an overloaded gateway | 11.3 s | 12.7 s |

Requests that overlapped an outage of their own gateway, or of more than the tolerance, are in the histories and not in the first row. A sixth longer run has no verdict: finding 4.
To show that the checker can fail, 1,970 histories of `eeddbe7` lost a write that had been read, and 1,002 got a stale read. It rejected all of them, and a flipped bit too.

## Promises

| Source | Promise | Evidence | Verdict |
|---|---|---|---|
| Brief 1 | An acknowledged write survives any loss within the tolerance | The histories, which include a kill of all nodes in a split, and a start with 2 old disks and 1 node absent. On `d445577`, the tablet simulator passed 10,000 seeds and 5,000 with idle periods | Kept |
| Brief 2, guarantees | Reads and writes are linearizable and whole | The histories | Kept |
| Brief 3, guarantees | Old parity outlives the build of the new, and every stripe is decodable | On `d445577`, the three volume simulations passed 10,000 seeds each, with 408,620 commits. Every read succeeded with a rack down | Kept |
| Brief 4, guarantees | No refusal within the tolerance | The histories, which include 500 requests a second at a one-thread gateway while a rack was paused | Kept. The [limits](../docs/reference/guarantees.md#limits) except some partial partitions, which were not tried |
| Brief 4, guarantees | Beyond it, a 503 in 5 to 10 s, and later ones in under 1 s | 12 of 18 storage nodes paused: 1,048 requests got 503, the first within 5.5 s and the later ones within 0.35 s | Kept |
| Brief 5, performance | A conversion moves at most 1.05 times the minimum | Under overwrites, the largest of read, written and network. `separate`: merge 1.035, split 1.028. `nested`: merge no bytes, split 1.028. At most 1.043 in the longer runs | Kept at a cap of 5 MB/s. **Not at 250 kB/s or less**: finding 2 |
| Brief, architecture | A wave uses at most 10% of a node's link | On `f40cfd1`, the kernel's TCP counters in a split without clients. The busiest second had 0.76, 0.82 and 0.86 of caps of 5 MB/s, 250 kB/s and 100 kB/s, sampled 2 to 4 times a second. Finer samples with the same constants reached 0.96 | Kept, after finding 1 |
| Brief | Read p99 stays under 50 ms in a wave | 42 to 241 ms in 17 waves of the four commits, and under 50 ms in 2 | **Not shown**: the cores were saturated |
| Guarantees | Conversion and repair change no bytes, ETag, version ID or time | Compared on every read | Kept |
| Guarantees | Repair and a cold start need no operator | Healthy within 32 s of the end of each fault, and 131 s in the longer runs. In those, replaced disks also returned | Kept |
| Guarantees | A wave can be paused, resumed, cancelled and reversed | At random during the faults | Kept |
| Guarantees | A corrupt block never reaches a client, and is repaired | 323 offsets overwritten, on 3 nodes per run, then a scrub and further faults | Kept |
| Guarantees | Full disks lose nothing, and deletes and repair work | On `f40cfd1`, with `--node-capacity`: 70 writes got 507, and a split was blocked with its reason. An emptied node was rebuilt. After deletes, writes and the split succeeded | Kept |
| Guarantees | `gc` leaves under 1% | On `f40cfd1`: 0.005% of 1.44 GB of shards, and 0.27% of 2.86 MB of metadata | Kept |
| Versions | Object Lock protects a version until its end | 243 deletes got 403. A retention of 8 s refused a delete, and then allowed it | Kept |
| Versions | Lifecycle rules expire only what they select, and change on all gateways at once | A past `Date` on 1 of 8 keys; 8 changes, each read on 6 gateways | Kept |
| Access | Customers are isolated, rights hold, and a revocation takes 2 s | Reads, lists, copies, deletes and conditions on 6 gateways | Kept |
| Access | An HTTPS gateway needs TLS 1.2 or later | TLS 1.1 and plain HTTP were refused | Kept |
| Nodes | A drain keeps full redundancy, and a rebalance survives faults | 2 nodes drained in a wave, and a whole cohort: tolerance 3 in 83 of 83 samples. 3 nodes were killed after each rebalance began | Kept |
| Nodes | A rolling restart with maintenance fails no request | 6 racks in turn during waves | Kept |
| Backup | A restore changes no shard file, and never returns other bytes for a version | All metadata deleted after a backup and a merge under load. 2,243 files were unchanged. 1,558 reads were right, 124 absent and 34 unreadable. All 300 objects from before the load were readable | Kept |

**Not checked here:** the 30-minute fault run; power loss, partitions and separate machines; millions of stripes; more than 36 nodes, and so the back-off under congestion; a full file system, `EIO` and `EMFILE`;
writes with 9 to 14 nodes; the repair cap; lifecycle rules that count days; renewal of a certificate; retuning and monitoring. The bytes moved are the product's own counts.

## Findings

1. **Low caps were exceeded.** `6aac8cc` allowed larger frames and fewer dials. At a cap of 100 kB/s, the busiest second had 1.10, 1.57 and 1.35 times the cap, against at most 0.94 for its parent in runs side by side.
   Restoring only the frame size gave 1.03 to 1.05. `f40cfd1` restored both constants.
2. **Under a low cap, handovers repeat many bytes.** On `f40cfd1`, without injected faults, a split of 71 MB read 1.42 times the minimum at 100 kB/s, and 1.06 times at 250 kB/s. The worst run, on `d38834e`, had 1.85.
   Each had handovers of tablet leaders, probably because the starved hosts counted as slow. Such a handover waits only 15 s for the pieces. The first guess, that `6aac8cc` caused this, was not confirmed. It is documented and not fixed.
3. **The request queue has no time limit.** In a rehearsal on `c25064c`, 6,121 requests to a starved gateway timed out after 90 s; see [the review](design-review-cluster.md#review-of-the-commits-after-847cefa).
   The runs above offered a third of that rate, so they do not show that it is fixed. That rehearsal also left 4 keys undecided, before the checker used the order of listed versions.
4. **One run has no verdict.** For `separate` on `f40cfd1`, `scrub --wait` exceeded the check's timeout of 3 minutes during a split. The scrub ended about 2 minutes later.
   The run was stopped for lack of disk space, before its history was checked. Later runs scrubbed earlier, with less data.

## Changed tests

| Change | As strict as before? |
|---|---|
| `b4d2dc6` gives `convert pause` 2 minutes instead of 30 s in a rebalance test | **No**, but the pause is only that test's set-up |
| `12c3bd0` drops log copies in two scenarios that require no leader | Yes for the vote rule that they test. A new scenario requires the write to survive with copies |
| `12f6a28` changes the congestion test with its threshold | **No.** It no longer requires that 3 slow nodes of 15 are ignored. With under 16 racks, one slow rack now slows all repair |
| `72ca6bd` adds a bound on fairness; the simulators gained cut links and a second cohort | Stricter |

## Earlier checks

Both were model-run too. Neither found a lost write, wrong answer or refusal within the tolerance in its client histories.

| Commit | Set-up | Findings |
|---|---|---|
| `66c0e5f` | 22 virtual machines; 17 power losses, partitions, pauses and replaced racks; about 120,000 requests per basis. The simulators and the fault run passed | Read p99 was 106 and 129 ms. Fixed since: a merge read 1.084 times the minimum, a 503 took 24 s, `status` showed a tolerance of -1 for 48 s, and the fault run exempted an unfinished merge |
| `122c788` | 18 processes; 15 faults; 157,802 requests | On the way, a write could wait without limit (fixed by `7027201`). The tablet simulator lost committed entries in 1 of 15,000 seeds ([fixed](tablet-recovery.md)). The fault run had [no verdict](fault-tests.md#a-30-minute-run-without-a-verdict) for `nested` |

They also found tests that had become less strict: a timeout and two lower bounds (`2f1c0ab`, `66c0e5f`, `d4bc720`), the budgets of the stall tests, the cap of the limiter tests (`a8daedb`),
two [advice tests](advice.md#hysteresis), and `fd46af7`, which no longer bounds dropping parities on 6 racks, where it moved 3.5 times the minimum.

## Check of old disks, former members and wrong clocks

This later check is model-run too, by a model that wrote none of the product. Its client and checker are new, share only porcupine with the repository, and are not in it.
It tested `ec47620`, and then `beca175` in 14 shorter runs, one per scenario and two of the costs. **It found no violation in either.**

Each cluster had 18 storage nodes in 6 racks and 3 gateways, as real processes on tmpfs, with a repair delay of 3 or 6 s. Merges and splits alternated under 18 closed-loop clients:
plain, conditional, multipart and slow writes, deletes of keys and versions, whole and ranged reads, listings, and attempts on locked versions. Every run ended with a read of everything while 3 storage nodes were down.

| Scenario, in both bases on `ec47620` | Faults |
|---|---|
| One old metadata disk | Writes commit on a bare quorum. One of its members is rolled back, and the other holders are paused or killed, also beyond the repair delay |
| Random faults | About half of the members are paused, killed or declared lost, in a set that keeps changing. One node is rolled back repeatedly |
| Former members | All members of a tablet or of the root are replaced. They return, one on an old disk, while the current ones are paused |
| Pauses | From 3 nodes to all, for 0.3 to 75 s |
| One old storage disk | From 2 to 27 other nodes are paused or killed |
| Three disks | Old, empty or both; a cold start with 3 old disks |
| Kills | Leaders, a rack, an emptied rack and all nodes, in running, paused and reversed waves |
| Upgrade | `cc0191a` stops in a wave. After the upgrade, one disk returns to its state from before it |
| One wrong clock | A leader or a gateway is off by up to 10 years, with restarts, `gc` and lifecycle rules |
| Damage; cost | Four data shards are overwritten before a merge; waves without faults |

| | `ec47620`, 51 runs | `beca175`, 14 runs |
|---|---|---|
| Requests | 542,532 | 83,788 |
| Requests within the tolerance, refusals | 385,182, 0 | 70,788, 0 |
| Keys and versions: linearizable, not, undecided | 74,990, 0, 0 | 11,902, 0, 0 |
| Fault injections, of which in a wave | 698, 638 | 89, 72 |
| Finished waves | 354 | 61 |
| Refused attempts on locked versions; none succeeded | 8,628 | 1,258 |
| Bytes moved over a nonzero minimum, at most | 1.052, within the 256 KiB per volume | 1.044 |
| Slowest request within the tolerance; longest recovery | 11 s; 22 s | 27 s; 75 s |

The last row is from saturated cores: 4 or 5 clusters shared 8, and 7 did during the first runs of `beca175`.

**The checker can fail.** On `cc0191a`, the old disk lost writes of 48 keys and versions, and made 92 answers or histories wrong. The wrong clock lost 78, and the merge over damage left objects unreadable.
The checker also rejected all 13,447 stale reads that were injected into the histories above. No run returned foreign bytes, not even on `cc0191a`, so that comparison has not been seen to fail.

One run of `ec47620` reported 12 unreadable objects. That was the checker's error: it read through a gateway of the rack that it had killed. It now skips such gateways, and the same seed passes.

**Not checked:** power loss, partitions, full disks, the bandwidth cap, latency, backups and scale. That old parity outlives the build of the new was checked only by reads with 3 nodes down.

## Check of the final code

Another model, which wrote none of the product, repeated the previous section's check with the same harness and limits, and new seeds. Each run had all 14 scenarios in both bases.
**The histories show no lost write, no wrong answer and no refusal within the tolerance. The bound on bytes moved failed in a case that those scenarios do not cover.**

| | `ea64e72`, seed 7301 | `ea64e72`, seed 7302 | `f683c6e`, seed 7303 |
|---|---|---|---|
| Scenarios passed | 28 of 28 | 28 of 28 | 28 of 28 |
| Requests | 283,776 | 293,562 | 208,444 |
| Requests within the tolerance, refusals | 215,715, 0 | 205,370, 0 | 172,928, 0 |
| Keys and versions, all linearizable | 38,977 | 40,151 | 28,838 |
| Fault injections, of which in a wave | 425, 390 | 419, 385 | 267, 233 |
| Finished waves | 164 | 187 | 135 |
| Slowest request within the tolerance; longest recovery | 3 s; 10 s | 4 s; 15 s | 21 s; 56 s |

Without faults, waves moved at most 1.042 times a nonzero minimum. The last run began on cores that other tests saturated, so its old-disk and random scenarios had about a third of the requests and half of the faults.

**Both untested comparisons can fail.** A copy of the product that flipped one bit in each of 53 responses got 53 reports. A copy that built each node's first and every fifth batch twice failed 10 of 16 checks of the bound, the kernel's counters included.

### Deletes together with a change of leader

An earlier run with flipped bits also read 2.24 times the minimum, in a split without faults that overlapped a voluntary handover. A new scenario reproduced it on unmodified code:
it deletes a tenth of the objects in a `separate` split, and kills the leaders. Deletes alone and the kill alone gave 1.03. `cc0191a` gave 1.70, in one run.

1. **A new leader punched under its predecessor's jobs**, and `7bb8191` [fixed that](build-jobs.md#a-punch-under-an-earlier-leaders-jobs). It needs a punch that is due at the change, so the first version of the scenario hit it in only 4 of 13 runs.
   With earlier deletes and half the cap, three runs each, side by side: `ea64e72` read 1.86 to 2.08 times the minimum, and `f683c6e` 1.09 to 1.12.
2. **The reported ratio still exceeded the bound.** On `f683c6e`, 11 of 12 runs of the first version failed, with 1.09 to 1.12 in both bases. They read no more than a split without deletes.
   The minimum omits freed rows that the jobs have built, where it includes them without a change of leader. A later commit [fixed that](build-jobs.md#a-punch-under-an-earlier-leaders-jobs).

No row of the [guarantees](../docs/reference/guarantees.md) admits a wrong answer or a lost write for one old disk or one wrong clock. The operator's [`--risk-losing-writes`](../docs/guide/nodes.md#start-without-some-metadata-servers) does, for 4 of 7 or 2 of 3 voters.

**Not checked:** power loss, partitions, full disks, the bandwidth cap, latency, backups, drains and scale; bytes moved under other faults; a suspended virtual machine; the time to a 503.
That old parity outlives the build of the new was again checked only by reads with 3 nodes down. Five runs of the new scenario have no result, because two harnesses chose the same loopback addresses.

## Check of moves, restores and reads without a leader

This check is model-run, by a model that wrote none of the product. It extended the previous harness, kept its limits, and tested `acda9ae` with seed 8201: 23 scenarios in both bases.
**The histories show no lost write, no wrong answer and no refusal within the tolerance. `gc --wait` is unreliable under load**: see [findings](#findings-on-gc).
Of the 46 runs, 38 passed, 3 failed in `gc --wait`, and 5 were [disturbed by the harness](#errors-of-the-checker) and passed when repeated. Nine clusters shared 16 cores with other tests, at load averages up to 250.

Clusters had `--pack-delay 1s`, 64 KiB chunks and 16 KiB staging chunks, and the load gained copies. The move and restore scenarios start with a delay of an hour, to record the state before any move.
Every completed run had to count packed bytes; together they packed 0.56 GB and compacted 6.9 GB. Final reads went through gateways with `read_cache_size: 0`, while 3 storage nodes were down.
Partitions were routing rules in a private network namespace, and clients reached both sides.

| Promise | Evidence | Verdict |
|---|---|---|
| Durable, linearizable and whole; no refusal within the tolerance | 396,273 requests, 331,383 of them within the tolerance; 62,361 keys and versions; 538 faults, 379 in a wave; 224 waves. Two runs had kills, pauses, partitions, old and empty disks during continuous `gc` | Kept |
| Reads stay linearizable while a leader is paused or cut off | The leader alone, or with up to 3 followers and a gateway, under extra reads and writes of 3 keys. 202 reads ended within half a second of such a fault, before an election can | Kept |
| A move changes no ETag, version ID, time or lock | Listings and retentions of all versions before and after `gc`. `object locate` showed that 93 of 119 sampled versions had moved. All 6,180 attempts on locked versions were refused | Kept |
| Slow readers survive moves | 24 readers of 42 MiB at 128 KiB/s, half of them of a deleted object, across `gc`. Half also saw a kill of the leaders, a merge and 3 dead nodes | Kept |
| Deleted bytes leave the disks with `gc --wait` | After the load had stopped, a scan of all shard files and journals found all 43,216 live values and none of 42,863 deleted ones. One more, of over 4 MiB, left only with a second `gc` 65 s later; it was probably pinned | Kept on an idle cluster. **Not shown under load** |
| A wave moves no data shard | Inode, time and checksum of 1,096 files of staged, packed and large rows, across idle waves | Kept |
| A restore from before moves reads every object not deleted since | 6 runs: all nodes up; 3 down; or 2 down, the metadata killed amid moves, and restored twice. 10,143 reads, before and after the release of the quarantine. No quarantined file changed its content | Kept |
| Conversion stays within the bound | 68 comparisons, at most 1.040 times a nonzero minimum. Deletes together with a kill of the leaders gave at most 1.026 | Kept |

**The new checks can fail.** A copy of the product had four mutations, and each was reported:

| Mutation | Reports |
|---|---|
| A quorum read takes the first answer | 2 keys not linearizable |
| A reader does not follow a moved extent | 12 of 12 slow readers failed |
| A sweep leaves the journal | 262 deleted values found in one run |
| A restore does not look for copies | 1,328 of 1,434 reads failed |

### Findings on gc

1. **`gc --wait` can fail although no node has.** It exited with "bytes of deleted objects remain in packed rows, because packing or compaction is failing: volume 2-91p is sealed", once on `6fad242` and once on `acda9ae`.
   Both runs had clients, waves and one wrong clock. A move whose destination is sealed meanwhile counts as a failure of its pass, and `status` shows that also with right clocks and without waves.
   From the code, `CheckPacking` combines the failure of any latest pass with the dead bytes of later deletions. It is not fixed in `acda9ae`.
2. **The same race can end a collection early.** In that run of `acda9ae`, a tablet logged "garbage collection ends with moves left" for a sealed volume, and that `gc --wait` exited with 0. Whether deleted bytes remained was not observed.
3. **`gc --wait` exceeded the check's timeout of 90 s** in both runs that call it under load and waves at a cap of 1.25 MB/s. It was still moving rows, and the cores were saturated. Four runs on `1b64997` timed out likewise.
   On less busy cores, `6fad242` took 16 to 33 s in the six calls that were inspected.

### Errors of the checker

- Paused nodes got `SIGHUP` when the shell that had started the harness ended, and were reported as having exited. That hit 5 runs, whose histories were right. They passed when repeated in the foreground, with 68,098 more requests.
  The first guess, that another program had killed them, was wrong.
- Objects of one byte had equal ETags, which looked like a lost version. The objects that these scenarios add now have at least 1,000 bytes.
- For a time the restore scenario required no reads, because of a shadowed variable. The mutation revealed that, and the scenario now fails without such reads.
- A killed node replays its journal, which changes the times of quarantined files and not their content. Those times are no longer compared on such nodes.

**Not checked:** power loss, full disks, the bandwidth caps, latency, drains and scale; the default chunk sizes; the 30 days for deleted bytes without `gc`; parity of deleted bytes, which the scan cannot recognize, and values under 256 bytes.
The comparisons of listings and of data shards have not been seen to fail.

### After the fixes of gc

A request now has its own outcome, and repeats a move whose destination was sealed. The same harness then ran on `cc4c1f6` (seed 8301): 44 of 46 runs passed, and findings 1 and 2 did not recur.
Finding 3 remains. Both `loaded-gc` runs exceeded 90 s beside 7 other clusters on 16 cores, and one did again on `8fde08e` (seed 8302). Alone, their eight calls took 19 to 69 s. Moves of rows under 1 MiB stood still for up to 15 s; the cause was not traced.
