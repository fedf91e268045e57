# Final check of the promises

This check is model-run, by a model that wrote none of the product. Its scripts are not in the repository. The nodes were separate processes on one busy machine, so it says nothing about latency or scale.
**On `40a74f1d` it found no loss, no wrong answer and no refusal within the tolerance. One script of costs by node count fails**: see [the other checks](#other-checks-of-the-final-code).

## Method

**Histories.** About 20 clients use 3 HTTPS gateways without retries: plain, conditional, aborted, slow and multipart writes, copies, deletes, tags, locks, ranged reads, listings, and changes of buckets.
Every byte is verified, and porcupine checks each key. Waves, which are also paused, cancelled and reversed, run beside packing, `gc`, scrubs, drains, range transfers and changes of the default encryption.
Each round of faults hits 3 nodes or a rack, leaders first: kills, pauses, slowness, broken and lossy links, power losses, corrupt shards, and old, empty, frozen, failed or full disks. Some rounds cut the power of all nodes.
A run ends with a read of every version without 3 nodes and without a cache, the deletion of everything, and `gc`.

**Probes.** Five clients with exact models run during those faults: SSE-C and a bucket's default encryption; new, revoked and suspended keys; revoked certificates, which are presented to the nodes' ports; a quota and `usage`; compliance retention and a lifecycle rule.

**Bytes.** Waves convert 960 or 1,440 MiB from a cold page cache, at a cap of 5 MB/s. A packet capture gives each storage node's busiest second and the network bytes, and `/proc/PID/io` the disk bytes. The minimum is computed from the objects' sizes and the table of costs.

**The checks can fail.** The history checker rejected 7 kinds of planted wrong answers. A run that omitted the revocations, the quota and the encryption, shortened the retentions and falsified its models got a report from each of those 10 checks.
A wave with `--reencode` at twice the cap failed both the bound and the cap. A copy of the product whose quorum reads ignore log positions and unapplied entries had 16 of 18 partitions rejected.

## Promises

Seven histories on `40a74f1d` had 179,158 requests, 29,336 probe records, 263 faults and 61 finished waves. All 374,325 operations were linearizable, and none was undecided.
They cover both parity bases, ext4, wrong clocks, full disks, 12+4, an upgrade, 4 hot keys with slow leaders, and two cohorts. The numbers are those of the [guarantees](../docs/reference/guarantees.md).

| Promise | Evidence | Verdict |
|---|---|---|
| 1, 3, 8: writes survive; old parity outlasts the new; old metadata disks | The histories, with 21 old disks, 12 empty ones and 2 power losses of all nodes. The order of parity deletions shows only in reads without 3 nodes | Kept |
| 12+4 tolerates 4 nodes | 58 faults, up to 4 nodes or a rack at once, between 6+4 and 12+4; a final read without 4 | Kept |
| 2, 4, 5: linearizable, unchanged and verified reads | Every byte, ETag, version ID and time; shards were damaged 20 times | Kept |
| 6: locks | 1,671 deletions under compliance retention were refused before its end, and 141 succeeded after it | Kept |
| 7, 19: deleted bytes | Every run ended with 0 bytes in shard files | Kept; metadata was not measured |
| 10: one wrong clock | 9 steps of 20 s to 10 years, beside the faults. `status` named each | Kept |
| 12: full disks | 9 single disks and 2 whole clusters. 1,319 writes got 507; reads and deletes went on, and nothing was lost | Kept |
| 13: no refusal | 158,100 requests at healthy gateways waited at most 2.3 s. 55 copies onto their own key got the stated 503 | Kept, with the note below |
| 14, 15: repair, cold starts and waves need no operator | Each required `wait healthy` and final wave ended | Kept |
| 16: the bound | 14 waves, also with killed leaders, pauses and writes: at most 1.015 times a nonzero minimum by either count. A `nested` merge read 135 KiB per volume or less. With 1 of 35 nodes lost, 1.019; with 3 of 21, 1.089 | Kept. The kernel's count cannot separate repair or clients, so those figures are the product's |
| 16: the cap | The busiest second of any storage node had 0.996 of the cap. With repair it had 3.82, against 4 for both caps | Kept |
| 17: upgrade | 8 replacements of a rack with one reversal, faults between them and during the finalization. No request failed behind the emulated load balancer | Kept |
| SSE-C and default encryption | 8,170 reads were right, and 3,060 with a wrong or missing key returned no object. No disk held the plaintext, the S3 secret or the two latest SSE-C keys | Kept |
| Keys and suspensions take effect within 2 s | 168 changes; the latest acceptance came after 0.92 s | Kept |
| A revoked certificate is refused | 1,798 refusals. 13 acceptances were all at nodes under a fault, which the manual allows. No revoked administrator could read the audit log | Kept |
| Quotas, `usage` and the audit log | No write was accepted or refused outside the stated delay. 109 comparisons with listings were exact, request counts were within their bounds, and the log had no gap | Kept |
| Read p99 under 50 ms in a wave | 34 to 915 ms at load averages over 130, and 17 to 55 ms on earlier commits at about 50 | **Not shown** |

The checker reported one refusal: a `DeleteBucket` ended with the client's own "context canceled", which the load had not requested. The gateway's log has its answer after 16 ms. The cause in the client was not traced.

**Not covered:** guarantees 9, 11 and 18, and the upgrade from earlier releases, which only the project's tests and the black-box scripts check; separate machines and scale; the 30 days of guarantee 7; `EMFILE`;
rate limits, byte-hours, presigned URLs and `import`; lifecycle rules that expire something; shared links, and caps other than 5 MB/s. The 30-minute fault run was not a part of this check.

## Other checks of the final code

| Check | Result |
|---|---|
| `test/crash`, its fourth parity in all profiles, and the fault run with 4 faults | Pass |
| Both simulators with 10,000 seeds, and 30,000 mount histories | Pass, on `5a882bca`. Only `deploy`, comments and tests changed afterwards |
| 115 black-box reproductions | 111 pass. Three have [obsolete set-ups](#the-black-box-scripts), and all ported copies pass. In the fourth, a listing was complete although its leader never read the corrupt block, probably because a quorum read answered. It passed 4 repetitions |
| 8 scripts of costs | 7 pass. **The metadata servers' CPU time on 1,485 nodes exceeded 1.5 times that on 66** in both runs: packing 2.8 and 1.6, a split 1.5 and 2.0. `ebb20e5` failed alike under the same load, with 1.6 and 1.9, and `7ca1b1d6` passed at the limit on less busy cores. So no regression is shown, and the target is not met reliably |

## Earlier commits

Nine histories on `ebb20e5`, `7ca1b1d6` and `971536df` had 275,434 requests, 54,372 probe records, 453 faults and 117 waves. One of them replaced `ebb20e5` by `7ca1b1d6` rack by rack, so the moves of packages kept the calls compatible.
They showed no fault of the product. Five reports were errors of the checker, and each was traced before its rule changed:

| Report | Cause |
|---|---|
| A copy onto itself changed a multipart ETag | The default encryption had changed, so the copy rewrites the object, as documented |
| A version vanished in a failed `DeleteObjects` on full disks | Only the entry that adds a marker fails, as documented. The model failed all entries of the key |
| A version ID skipped sequence numbers | The copy took 58 s, and one of over 20 s derives its ID from the time |
| Refused connections in two rolling upgrades | One run had no load balancer. In the other, that had not polled the first gateway yet |

## Findings

1. **A quorum that needed renumbered voters served nothing.** [F532](bugs/f532-four-test-failures-under-load.md) had left that untraced. With 3 of 12 voters dead and 3 others restarted at new addresses, every request got 503 until all were restarted, in 6 of 6 runs on `ebb20e5`.
   Six servers were down at once, which is beyond the tolerance. `e47b517c`, which confirms reads at a member's current address, probably fixed it: on `af5bfcd9`, 6 of 6 runs served again after about a second.
2. **The long waits of [the previous check](commit-batch-check.md) recur when the CPU is short.** The same load on 33 processes and 49 tablets gave:

   | Cores | Longest wait | Refusals |
   |---|---|---|
   | 2, with rotations of the authority | 7.1 s | None |
   | 1, without rotations | 34 s | None |
   | 1, with rotations | Over 120 s | 233, nearly all for a range transfer that made no progress for 30 s |

   Without that limit no run waited over 2.3 s. The access log puts most of each long wait in calls to tablets, and none in the gateway's queue. In the last run every metadata server used its whole share of the core, about 30% of it for TLS handshakes.
   That history was linearizable. The cluster recovered by itself, about 2 minutes after the last rotation.
3. **The rewritten guarantees had lost two limits:** the 503 of a copy that races with a change of its key, which each run saw 3 to 12 times, and that of a stalled range transfer. Both are back, and a command that named a moved package is corrected.

## The black-box scripts

On `ebb20e5`, 110 of 115 reproductions passed. The set-up of the other five no longer applies. That confirms [the authors' argument](black-box-scripts.md), which lacks the last row.

| Script | Ported copy, which passes | Test in the project |
|---|---|---|
| Cold start with empty disks | 3 of 12 are formatted. With 2 of 8 it passes after `node declare-lost`; that wait is a stated limit | `TestColdStartReplacesEmptiedServersThatTheSeedsOmit` |
| Full spare blocks a rebuild | 14 servers | `TestLostVoterIsReplacedBesideAFullServer` |
| Full disk blocks the shutdown | 7 servers, so that the full one stays a voter and stalls | `TestServerStopsWhileItsMetadataDiskIsFull` |
| Leader without the root | 36 servers, and a bucket on a tablet that shares no member with the root | `TestLeaderOfTwelveVotersThatAloneLacksTheRootHandsOver` |
| A blocked cohort fails another's wait | Volumes of 24 MiB. At the default size, all data lay in one cohort in 2 of 3 runs | `TestBlockedCohortNeitherFailsNorRevertsAnother` |

## Changed tests

**From `9f8698c` to `ebb20e5`, 117 tests were removed or renamed, and no scenario was found lost.** 53 of them were read, most beside their successors. The others, nearly all of the former heuristics for hosts and racks, were compared by name and comment with the table tests that replace them.

| Tests | Verdict |
|---|---|
| Heuristics for hosts and racks | Their mechanism is gone. The successors cross each cause with each history, and assert the tolerance itself |
| Sweeps of nodes without the storage role, and claims of names | Such a node no longer starts, and only `format` declares a replacement. Both refusals are tested |
| Timers and names that lowered the recovery quorum | Gone. One test checks the rule for every number of voters, silent voters and empty disks |
| Expected failures K6, K8, K15, F34 and F253 | They became stated limits. Their successors assert the limit, not the former wish |
| Other expected failures | They pass under new names |
| F531 | The set-up of one test is more exact. The other is stricter for leaks, and no longer bounds the records of an empty cluster |
| F532, F533 and F650 | No assertion or limit changed. The loop that repeats a set-up has no bound of its own. With one processor, the race detector sees fewer interleavings of `linkshare` |

**After `ebb20e5`**, a script compared the assertions and numbers of every function in the test files, and the differences in tests were read or traced to a move.

| Tests | Verdict |
|---|---|
| Moves, merged files and the `-short` tier | No test is lost, and `.ci/run` also runs the skipped ones |
| Four tests of the former hedge delay | Their mechanism is gone. Its successors cover a leader that answers only probes, a slow one, and a delay of all members |
| `TestOnlyLinkErrorsOfMovesCountAsFailedWork` | It had come to compute the predicate itself, and now calls the compactor's. No unit test checks that the controller uses it |
| Three tests of collections, published summaries and the upgrade's pause | They call a component instead of the service around it, so they cover less of the wiring |
| The two tests of a slow repair target | As strict. Their injector had also delayed a superblock |
| `TestSlowServersDoNotSetTheTailOfReads`, which is new | Narrower than its first version: the gateways pause only with `-pause-gateways` |
