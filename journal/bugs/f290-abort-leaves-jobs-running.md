# F290: an abort by a new leader left the jobs of the build running

- **Found by** CI, in `TestThrottledSplitCanBePausedCancelledAndReversed`.
- **Symptom.** A split measured 132 MB on the network against a minimum of 84 MB, and the minimum on the disks. The split before it had been reversed just after its tablet's leader had moved.
- **Cause.** Jobs outlive their leader, and only the driver of a Build step cancelled them. The new leader's first step was the Abort, which has no driver.
  The batches had read their inputs, and went on sending them under the cap until the targets refused their writes. Those bytes counted for the next wave.
  Jobs also survived if the driver had not yet listed them, if its cancellation took over a second, or if a refused reservation ended the operation.
- **Why the leader moved.** `PlaceNewTablet` gives a tablet of a new cluster the members of the root. With more metadata servers than voters, `PlanReplicaMoves` then evens out the replica counts, and a leader whose replica moves hands over. That is intended.
- **Fix.** Before any step commits a record without the unfinished build, `build.CancelBuild` lists and cancels its jobs on the volume's nodes that are up. The calls to a slow node continue after the commit.
- **Cost.** One call per node of the volume, and one per unfinished job. The step, and a repair that follows it, waits up to a second for a node that is up but does not answer.
- **Limit.** A node that is down or unreachable keeps its jobs until a target refuses a write, or for 30 seconds.
- **Test.** `TestAbortCancelsTheJobsOfAnEarlierLeader` failed before, and `TestCancelBuildReachesASlowNodeAndKeepsOtherBuilds` covers a slow node.
  With a handover forced before the reversal, the unchanged test of the symptom measured 108 MB without the fix, and 79 MB with it. That is below the minimum because cancelled batches keep their inputs.
