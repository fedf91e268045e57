# Tests that were eased

These tests had been changed after they failed. A model-run review compared each with its earlier version. F535 has [its own file](bugs/f535-two-broken-links-in-a-scrub-test.md).

## The product was wrong

| Test | How it was eased | Now |
|---|---|---|
| `TestReleaseOutlastsAnOutageOfTheRoot` | It read the map through another client | Restored, with the fix of [F1360](bugs/f1360-first-call-after-an-outage.md) |
| `measureFailover` (L64) | It dropped a case that took 1.35 s | Restored, with the fix of [F1361](bugs/f1361-late-failover-of-an-idle-leader.md) |

## The earlier limit holds

| Test | How it was eased | Now |
|---|---|---|
| `TestDryRunsFollowTheMeasuredDisks` (L63) | An error of 40% instead of 25% | 25%. It was 2 to 15% in 40 runs |
| `TestNodesShareTheCapOfTheirMachine` (L63) | A share of 0.65 instead of 0.70 | 0.70. It was 0.73 to 0.83 in 40 runs |
| The transfer tests (L63) | 8 minutes instead of 2 | 2 minutes. The longest took 42 s on 3 busy cores |

The simulator's placement is not seeded, so the first two are not deterministic. Their earlier failures were not traced, and no change is known to have removed them.

## The test was wrong

| Test | Why it failed | Replacement |
|---|---|---|
| `TestSaturatedLinkLimitsConcurrentReads` (F1097) | Its limit of 80 calls for the reads also counted health probes | It counts the probes apart, and allows 80 other calls. The later limits of 6 reads and 120 calls stay |
| `TestDeletingEverythingLeavesUnderOnePercent` (F531, F1094) | The records of an empty cluster have a fixed size, so no share of an arbitrary peak bounds them. One of them appears after a minute | The baseline is again that of the start, and that record has its own limit. Outcomes of requests may [expire first](bugs/f1362-outcomes-in-an-emptied-cluster.md). The baseline must now be under 1% of the peak too, which nothing had bounded |
| `TestWritesSurviveTheLossOfADeclaredHost` (F530) | It required a wide row while the gateway could still avoid two nodes of one host. A narrower row is then the correct one | It still writes until a row is wide. All rows must now survive the loss of each of the 5 hosts, not only the first |
| `TestRestoreOutlastsRestartOfAllMetadataServers` (F531) | It took any access to a shard file for the restore's. Before its claim a restore has changed nothing, and fails if a seed is down | The storage nodes no longer restart. The fault comes at the first access after the claim |
| The aborted part of `TestContentsStayUsableAfterTheirKeysMove` (L63) | The gateway answers before the end of the body, as HTTP permits. Go's client then returns that answer or the error of its write | The part has 5 MiB again, and the test reads the answer from its own connection |
| `TestSlowServersDoNotSetTheTailOfReads` (L64) | One pause of the gateway itself can exceed 1% of a phase | The gateways pause again, and each read's time omits only those pauses. The limit is the same |
| `TestDeadNodeIsNotRemovedWhileOtherHoldersAreSilent` (L62) | It could kill a gateway of its own client, and then read through it | Unchanged. The assertions are the first ones, and the refusal does not depend on a node's gateway role |
| `TestBackgroundMoveLeavesNoDeletedByteInADestinationThatARequestHasSealed` (L62) | It could block the disk of the read for which it waited | Unchanged. It forces the same interleaving, and names the two volumes where it had compared counts |
| The cohort tests (L65) | Their cohorts have no spare node, so a write that avoids a slow node in each must share a volume | `TestWritesBesideADrainedSmallCohortAreNotShared` requires unshared writes on real processes, with 5 spare nodes |
| The fault run (K38) | It packs after 500 ms, so its waves rarely convert a staged row | `TestFaultsDuringConversionsLoseNoStagedRow` adds a merge and a split under faults for each basis, and asserts that the rows were converted unpacked |

**Not chosen for L65.** A gateway could wait for slow nodes while avoiding them would share a volume. Writes to small cohorts would then wait for a paused node, to save a move that `rebalance` makes later.

## Open

`TestBackgroundMoveLeavesNoDeletedByteInADestinationThatARequestHasSealed` timed out once in 20 runs before the destination was dropped, while six cores also ran four or more other clusters. That was not traced. It passed 230 further runs, with two to six clusters on one core.
The other failure of those runs is [F1480](bugs/f1480-idle-download-in-a-test-of-pins.md).

The scenario of `TestNodesShareTheCapOfTheirMachine` gave 0.750 to 0.821 in 13 further runs. The test is unchanged.

## Independent check

A second model-run review read the changes, and ran nine of the tests once. It found the others as strict as their originals, and these still weaker:

| Test | What it permits | Since then |
|---|---|---|
| `TestDeletingEverythingLeavesUnderOnePercent` | 1% right after `gc` instead of 0.3%. Baseline and growth together may approach 2% | Unchanged. One run had a baseline of 0.94% and a sum of 1.31%, so the sum cannot be held to 1%. Unreleased outcomes exceed 0.3% (F1362) |
| `TestSlowServersDoNotSetTheTailOfReads` | The gateway's pauses are subtracted | The limit also applies to the whole times of all phases together. Their p99 was 14 to 20 ms |
| `TestSaturatedLinkLimitsConcurrentReads` | 120 calls with the probes, instead of 80 | Unchanged. The probes overlap by design, and took the total to 84 |
| `TestWritesSurviveTheLossOfADeclaredHost` | A narrow first write | Unchanged. That write is correct while the gateway avoids two nodes of one host |
| L65 | Shared writes in a layout without spare nodes | Unchanged, as chosen above |
| K38 | Only two rounds of faults per basis | Unchanged. More rounds would lengthen CI, and were not tried |

Another review found `TestConfirmationIncludesTheWholeRenamedRack` weaker, which had dropped a layout. It has that layout again, and runs at levels 4 and 5.
The layout is now a renaming, so both nodes are confirmed instead of one. Two others check that a move confirms only the selected node.

`TestDrainIsBlockedWithTheReason` had called only `DecideWithoutConversion`. It runs `Decide` from an open volume again. A lack of space now prevents the split, which a pause no longer does.

## Changed tests of racks

A third model-run review compared these with their versions before the fixes of F1430 to F1463. None of them is in 275d141b.

| Test | Change | Verdict |
|---|---|---|
| `TestVotersSurviveARackUnderBothNames` | It expected 12 voters instead of 11 after one server's move, until the fix of F1431 was reverted | Right. It has its earlier assertions again, and always required that the voters survive a rack under both names |
| `TestConfirmationIncludesTheWholeRenamedRack` | Two more layouts, at levels 4 and 5 | Right, and stricter. The layout that it had dropped confirms both nodes, because all files of that rack have one new name |
| `TestNewHostCountsInARenamedRack` | It compares joined racks instead of `placement.Node.Rack` | Right, and as strict: that field held the joined name before. It fails if the join is left out. It checks the join only; writes now prefer a joined rack and no longer require it (F1430) |
| `TestSlotThatExceedsAJoinedRackKeepsTheRecordedRacks` (F1432) | Its nodes have `JoinedRack` instead of `RecordedRack` | Right, and as strict. The layout, seeds and assertions are the same |
| `TestCohortsJoinAndLeaveARebalanceSeparately` | Its set-up became a function | The assertions are the same |

No Go test was deleted or renamed with those fixes. Seven expected failures were deleted: F1384, F1410, F1420, F1430 and F1461 to F1463. Each of those scripts passed once, unchanged.

## Other changed tests

Model-run reviews read these changes.

| Test | Change | Verdict |
|---|---|---|
| `TestCollectionReportsFilesThatNodesCannotDelete` | Bytes stay only while punches fail too (F34) | Stricter |
| `TestProtectionRecordIsStoredOnAFullDisk` | The record grows within its padding (F1331) | Stricter |
| `TestDrainIsBlockedWithTheReason` | It calls `Decide` again | Stricter, but without the paused conversion of 275d141b |
| `TestOversizedSnapshotDiscardsDataOnlyFromLevel5` | A safety assertion had become K18's expected failure | Misleading. The assertion is back |
| The power losses during transfers, and the pins of a download | A wait for a packed row, and a slow reader instead of an idle one (F1450, F1480) | As strict |
