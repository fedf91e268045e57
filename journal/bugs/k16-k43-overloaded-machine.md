# K16 and K43: failures of tests on an overloaded machine

**Found by** repeated runs of the suite; see [fault-tests.md](../fault-tests.md#intermittent-failures-in-repeated-runs-of-the-suite).

## K16: a node stayed unreachable after a change of its address (fixed)

**Symptom.** In about 1 of 25 runs, `TestReadSurvivesAnyThreeNodes` counted a fourth, healthy node as unreachable.

**Cause.** The health table had one prober per node ID, which kept pinging the address of the last late or failed call. The test fails a node by giving it another address.
It failed at nodes 0, 1 and 13, the first pattern that needs node 12 after 66 without it. If those took over 4 s, node 12 was unreachable, and a read gave its real address only 10 ms.
In a gateway, each read of such a node's volumes kept the prober of the former address running.

**Fix.** A prober belongs to an ID and an address. Readers ask about the address that they will call, and writers ignore addresses that are not in the map.

**Cost.** None. The prober of a former address ends 30 s after its last use.

**Test.** `TestReadWaitsForNodeWhoseFormerAddressIsUnreachable` fails without the fix, with the same error.

## K43 (open)

At a load average of up to 390 on 32 cores, two slow reads were truncated, and four tests exceeded their deadlines. F58, F60, F61 and F62 have the same symptoms,
but nothing shows that they were the causes. The suite has not run at that load since those fixes, and no test shows the bug.
A deterministic one would have to inject a delay beyond a deadline, which shows that the deadline exists, and not what caused these failures.

Two tests in `internal/storage` later failed with the race detector at a load average of 160. Both fail when they run together on 3 cores beside busy loops, and pass beside 30.

| Test | Busy loops | Cause | Change |
|---|---|---|---|
| `TestHungDiskBoundsItsCallsAndRefusesTheRest` | 60 | Its timeout of 25 s included the TLS handshakes of 276 writes. Beside 130 loops the excess arrived after 86 s, and was refused within 3 s | None. A timeout that started once the writes had arrived was undone, because a review found that it could miss a late refusal |
| `TestThrottledBuilderIsNotDisconnected` | 130 | A read from the in-memory disk of its only source ran for 18 s. After 10 s that disk counts as hung, and its node refuses builds. A leader retries, and the test does not | None. A retry would hide the disconnection that the test detects |

Both failed again in CI, with four tests of `internal/tablet` that timed out within 10 s of each other. Every package took about 1.6 times as long as in a passing run, also those that only compute,
and the load average was 97 on 32 cores. CI now runs 6 packages at a time under the race detector, instead of one per core. No test has changed.

## Other intermittent failures

| Test | Cause |
|---|---|
| `TestNodeWhoseLargePacketsAreDroppedDoesNotStallARepair` | It could kill the gateway through which it reads. It now kills another node |
| `TestRepairRebuildsThreeNodes` | A build without 4 sources reports a broken link if a ping fails before the call does. That follows from the code, and was not reproduced. The test accepts both kinds, and checks the cause |
| `TestCrashDuringManifestRotationOpensWithAllSyncedKeys` | Pebble's `MemFS.ReuseForWrite` deadlocks with `CrashClone`. The tests use `vfstest.CloneSafeFS` |
| `TestRestoreMemoryIsIndependentOfTheMovedRows` | It counted Pebble's bounded cache and memtables, which are on the Go heap without cgo, and in half of the runs with the race detector. Closing the database first also hid any growth inside it. It now stays open, and the test subtracts only what the heap profile attributes to the two allocators of those buffers. It fails with an in-memory file system under Pebble |
| `TestControlPlane` | Not traced. A server's process once ended without output, which by the code takes a signal. 25 loaded runs passed. The test now reports the exit status |

## Two tests that assumed too much

- `TestDrainOfSmallCohortNeedsFlagAndMovesWholeVolumes` found a shared volume in one full run, and in none of 28 on its own. A pause of 900 ms of one node during its later writes gave the same failure, 3 of 3 times:
  a write avoids a slow node, and its cohort had no spare. The test now checks the drain before those writes, and their profile after them. `TestNewVolumeIsNotSharedWithACohortThatIsTooSmall` checks their placement without delays.
  A review found this weaker in one point: no test of real processes now requires those writes to be unshared.
- `TestDamagedObjectsAreListedAndLocated` stopped only 3 nodes in one full run. It allowed 3 stopped members per tablet, and with 12 voters among 16 nodes no fourth one qualified. It now allows a minority, and requires 4 nodes.
