# F81: advice started a split that did not fit, ended a pause, and counted working disks as failures

Found by model-run tests of advice and of node operations.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With one large, empty node, a split began, blocked, and took the clients' space | Free space was summed, but parity goes to the nodes of the parity slots | Each recommended change gets the dry run of `convert`, and is excluded if that does not fit | `TestAdviceRecommendsOnlySplitsThatFitOnEveryNode` |
| `advise --apply` resumed paused cohorts silently | It sent the request of `convert`, which ends a pause | It skips them, starts the others, and exits with 1. The root refuses the request if a pause came in between | `TestAppliedAdviceEndsNoPause` |
| A drained node that started on an empty disk was a failure, as was the empty directory of a disk that was unmounted once | The record of a replaced node did not say why | It notes that the node was drained, or that its predecessor has returned | `TestReplacementOfWorkingDiskIsNoFailure` |
| A replaced disk that returned with its data stayed a failure | The failure lost its node ID when the node left the map | The cohort's record keeps the ID as long as the day | `TestFailureIsWithdrawnWhenPurgedNodeReturns` |

- **Rejected.** Keeping the draining intent in the replaced record: drains and the choice of voters read it too.
- **Cost.** Advice that recommends a change visits all volumes once more, and again for each profile that does not fit. Two new fields in records format 3.
- **A test was wrong.** `TestReplacedNodeLeavesTheMapAndItsDiskMayReturn` required a failure even after the disk had returned with its data, against docs/retuning.md.
  It now requires exactly one failure while the disk is away, and none after its return.

**A drain had the same mistake,** found by a model's reading. It summed the free space of all nodes, and placed each volume as if it were the only one. With one small spare beside 15 large nodes at 12+3, it was accepted although the spare could not hold the shards.
The preview now subtracts each volume's copies from their targets. If the tablets together exceed a node's space, their previews are repeated in sequence, which is slower.
Volumes that only an earlier drain moves still count in the sum alone. The test is `TestDrainIsRefusedUnlessAllVolumesTogetherFitOnTheirTargets`.
