# Check of the promises

This check is model-run, by a model that wrote none of the product. It tested commit `66c0e5f`, except where another is named.
It found no lost write, no wrong answer and no refusal within the tolerance. It contradicted three sentences of the docs; see [findings](#findings).

## Method

**Separate machines.** 18 virtual machines with 2 cores in 6 racks held storage and metadata, 3 with 4 cores were gateways, and one with 8 was the client.
Each ran two clusters, one per parity basis, so both bases had the same faults. The storage machines' CPUs were 55 to 87% busy at the median, partly with
the tunnels between them, so the latencies are those of an overloaded cluster. A power loss killed the processes and dropped their unsynced writes.

```sh
restripe deploy --dir DIR hosts.txt --link-bandwidth 400Mbit
restripe init --repair-delay 20s --volume-size 256MiB --profile 12+3 --parity-basis BASIS
data="--total 3GiB --size 4KiB-64KiB:40,64KiB-2MiB:40,2MiB-24MiB:20"   # 976 objects
restripe bench load $data
restripe bench check $data --interval 100ms --max-size 4MiB   # one per phase, 120 requests/s
restripe bench check $data --interval 500ms                   # one across all phases, with multipart uploads
```

`convert status` was recorded about 4 times a second. The table gives the share of bytes committed and the volumes remaining at each fault, while the wave was `running`.

| Fault | Split, `nested` | Split, `separate` | Merge, `nested` | Merge, `separate` |
|---|---|---|---|---|
| Power loss of a rack | 2%, 33 | 1%, 39 | 7%, 125 | 0%, 125 |
| Power loss of 3 nodes in 3 racks | 2%, 90 | 1%, 86 | 39%, 120 | 0%, 67 |
| Two-way partition of a rack | 1%, 158 | 1%, 169 | 24%, 93 | 0%, 120 |
| One-way partition of a rack | 1%, 202 | 1%, 160 | 24%, 95 | 0%, 118 |
| Pause of a rack | 1%, 251 | 1%, 152 | 9%, 101 | 0%, 68 |
| A rack destroyed, and replaced by empty machines | 1%, 308 | 0.5%, 318 | 36%, 366 | 0%, 360 |
| Power loss of all nodes and gateways | 3%, 314 | 1%, 350 | 24%, 422 | 0%, 254 |

Faults came 6 to 20 s into a split, and those of the first five rows lasted 26 s, longer than the repair delay. They came about 1 s into a merge, so no `separate` merge
was hit after its first commit. Most splits were reversed before they ended. A first series of five merge faults was timed by the clock. A `nested` merge takes
about a second, and some of those faults preceded it, so the series was repeated with the progress as its trigger. Both series count below.

**One machine each, 8 cores.** The simulators and the fault run, with the commands in [guarantees](../docs/guarantees.md#run-the-checks) and `-fault-seed 7`.

## Results

| Separate machines | `nested` | `separate` |
|---|---|---|
| 17 faults within the tolerance: requests, final reads | 120,107, 12,176 | 120,108, 12,330 |
| Wrong answers, lost writes, refusals | 0, 0, 0 | 0, 0, 0 |
| Slowest put, slowest get | 3.2 s, 1.6 s | 1.7 s, under 1.4 s |
| Read p50 and p99 per phase, from the scheduled start | 19 to 24 ms, 0.9 to 1.6 s | 19 to 27 ms, 1.1 to 2.4 s |
| The same during waves without a fault | 17 ms, 106 ms | 18 ms, 129 ms |
| 2 power losses of all nodes, and 12 nodes cut off: requests, refusals, wrong answers | 20,391, 77, 0 | 20,391, 77, 0 |
| History across all phases: requests, refusals, wrong answers | 32,131, 61, 0 | 32,159, 34, 0 |
| `bench verify` after 28 waves, with a rack off | 976 of 976 | 976 of 976 |
| ETags, sizes and modification times after 27 and 28 waves | Unchanged | Unchanged |
| Shard directories under load, and after deleting everything and `gc --wait` | 5.55 GiB, 616 KiB | 5.55 GiB, 608 KiB |
| `metadata_bytes` at its peak, and then | 7,489,719, 7,945 | 7,556,522, 8,320 |

Every refusal overlapped one of the three faults beyond the tolerance. The collected logs show no error and no exit. After the collection each node still
held 87 to 146 MiB outside its shard directory.

Bytes moved without a fault, as multiples of the reported minimum:

| Wave | Volumes | Disk read | Disk write | Network | Within the bound |
|---|---|---|---|---|---|
| `nested` split, under load | 20 | 1.014 | 1.004 | 1.009 | Yes |
| `nested` merge, under load and idle | 37, 675 | 0 bytes | 0 bytes | 0 bytes | Yes |
| `separate` split, under load | 18 | 1.018 | 1.005 | 1.013 | Yes |
| `separate` merge, under load | 34 | **1.084** | **1.073** | 0 bytes | **No** |
| `nested` split, idle | 675 | 1.032 | 1.004 | 1.009 | Yes |
| `separate` split, idle | 669 | 1.087 | 1.004 | 1.060 | Only through the 256 KiB per volume |
| `separate` merge, idle | 669 | 1.049 | 1.004 | 0 bytes | Yes |

| One machine | Result |
|---|---|
| Volume simulator, 10,000 seeds | Passed in 51 s: 119,642 commits, 13,590 aborts, 30,494 rollbacks |
| Tablet simulator, 10,000 seeds, and 5,000 with idle periods | Passed in 179 s. The 10,000 had 1,367,128 writes, 948,515 reads and 89,804 rollbacks |
| Fault run of 30 minutes, `nested` | Passed: 163 rounds, each during a running wave, and 294,735 requests. 11 took over 2 s, at most 2.5 s |
| Fault run of 30 minutes, `separate` | Passed: 100 rounds, each during a running wave, and 247,863 requests. 14 took over 2 s, at most 2.9 s |
| Fault runs of 12 minutes on `eb88c94`, after a change of the dial queue | Both passed: 59 and 49 rounds. The slowest requests took 2.7 and 2.6 s |

The fault run also stops gateways. All its refusals (8,386 and 5,371 in the 30-minute runs) overlapped an outage of their own gateway. The slow requests are those of the per-gateway workloads outside such outages.

## Promises

| Source | Promise | Result |
|---|---|---|
| Brief 1, guarantees, README | An acknowledged write survives any loss within the tolerance, in mid-conversion too, and a power loss of all nodes | Kept |
| Brief 2, guarantees | Reads, writes and deletes of a key are linearizable, and never a mix. A failed write applies whole or not at all | Kept |
| Brief 3, guarantees, invariant 4 | Old parity is deleted only after the new is durable, and every stripe is always decodable | Kept: asserted at each step by the volume simulator, and every read succeeded with 3 nodes down. A client cannot see the order of deletions |
| Brief 4, guarantees | No refusal within the tolerance | Kept |
| Brief 4, guarantees | Beyond it, a 503 with the reason, and no wrong answer | No wrong answer, but see finding 2 |
| Brief 5, guarantees, README | Conversion stays within the stated bound | Kept in 7 of 8 waves; see finding 1 |
| Guarantees, architecture | Conversion and repair change no bytes, ETag or modification time | Kept |
| Guarantees, architecture | Lost shards and replicas are rebuilt, and a cold start needs no operator. An empty node replaces its namesake | Kept: healthy 63 to 105 s after a rack was destroyed |
| Guarantees | A wave can be reversed at any point, and survives any failover | Kept |
| Guarantees | After deleting everything, shards and live metadata are under 1% of their peak | Kept: 0.011% and 0.11% |
| Guarantees | A negative tolerance means lost objects | Not only; see finding 3 |
| Architecture, invariants 1, 2, 3, 5, 6 | Syncs before the answer, stale disks, holes, single swaps, late workers | No symptom of a breach in the histories or simulators. Old disks occur only in those and the fault run |
| Brief | Read p99 under 50 ms during a wave | **Not confirmed**: 106 and 129 ms on these overloaded machines, with no baseline |
| Brief, guarantees, README | Conversion uses at most 10% of a link | **Not measured** |
| Brief | Millions of stripes, and a rack of 3% of the nodes | **Not run at that scale**. A rack was 17% of the nodes here |
| Guarantees | Pause, resume and cancel; corrupt blocks; full disks, `EIO` and `EMFILE`; writes with 9 to 14 nodes; listings | **Not checked here**, only by the repository's tests |
| Architecture | Memory budgets, pins of slow readers, the disk throttle, scrubs, delegates above 64 nodes, format numbers | **Not checked here**, only by the repository's tests |

## Findings

1. **A `separate` merge under overwrites exceeded the bound without a fault.** It read 2,077,630,464 bytes against a minimum of 1,916,485,632. The minimum is taken from the
   rows that are live at the commit, so a row that is built and then freed counts only as measured. The idle merge, at 1.004 for writes, supports that cause.
2. **A 503 can be late.** With 12 of 18 nodes silent, 21 of 24 requests got one in 5.4 to 9.0 s and one read succeeded. One read got its 503 after 23.7 s, and one write had no answer after 35 s.
   It was not traced. A guess is that their tablets had a quorum while the root had none, so no node was marked down.
3. **`status` showed a tolerance of -1 with nothing lost**, for 35 s and over 48 s after a power loss of all nodes in a split, and for 3 s in a merge.
   `Decide` continues a volume's build before it audits the shards of restarted nodes.

The product was not changed. [Guarantees](../docs/guarantees.md#limits) now states these limits.

## Changed tests

| Commit | Change | As strict as before? |
|---|---|---|
| `ba84080` | The fault run does not await a merge while a gateway is cut off from 3 nodes | **No.** It exempts a merge that really does not finish, which the architecture page states. The data and refusal checks are unchanged |
| `34c48f8` | The stall test replaces the budget test | Stricter: it adds uploads, deletes and a collection |
| `0740a60`, `5703c20` | The stall tests use small budgets and fewer bytes | Nearly. Each share is still exhausted, and the test hangs if windows are not revoked. The default budgets are no longer tested. With a pin per reader, the versions before and after `5703c20` both passed 3 of 3 runs, so neither guards the shared pin on 8 cores |
| `2f1c0ab` | The object tests' timeout rose from 2 to 15 minutes | The assertions are the same, but it is the stall test's only limit, so a delay of minutes now passes |
| `100b65c` | The shard store's crash test crashes before `Close` | Yes |
| `4ea4255` | `TestFailureOfAnyCallAtStartDeletesNothing` lists the files after the stop | Yes for failed starts. It no longer checks that a clean stop changes no file, which the journal makes untrue |
| `7bfa314` | `TestDelegatesDetectRackLossAndSweepItsNodes` ignores the journal's files | Yes |
| `71bfdaf`, `2825728`, `35b1601` | The test of competing builds uncaps repair, starts from 12+3, and lets the map's free space differ by an eighth | Yes: without space leases it failed 3 of 3 runs. The failure behind the change was never reproduced |
| `66c0e5f`, `d4bc720` | Lower bounds on the use of the cap fell by 3 points | Looser by exactly the added headroom. The upper bounds are unchanged |
| `b1001ab`, `f6f95ad` | Two wave tests store 4 and 2 times the data | Yes. They still rely on a split outlasting a command |

The other edits of tests from `100b65c` to `f6f95ad` add cases, follow a changed function, or limit the tests' resources.
