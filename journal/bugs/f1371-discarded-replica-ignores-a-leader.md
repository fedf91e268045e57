# F1371: a replica that had discarded its data ignored a leader that had its entries

- **Found by** a model-run test of the fix of [K18](k18-full-server-stays-stalled.md#the-fix-at-level-5).
- **Symptom.** The replica got no snapshot for up to 2 minutes after its disk had space again. If a quorum needed it, writes failed for as long.
- **Cause.** It dropped appends without a reply, and Raft sends a snapshot only if the leader's log lacks the follower's next entry. A restart begins the retention again, so the next leader could still have that entry.
- **Fix.** The replica replies with the refused index. The leader truncates its log through it, as the former leader had, and Raft sends a snapshot. Truncating applied entries is always safe, so a late or repeated reply is harmless.
- **Rejected.** Appending without applying would give the highest log to a replica that cannot lead. Undoing K18 would leave a full server behind for good.
- **Cost.** One message field, which only a replica at level 5 sends. A follower that is further behind gets a snapshot too.
- **Not covered.** The leader must know that the refused entry is committed. The former leader had applied and expired it, so all survivors would have to have lost their commit index since. No seed reached that.
- **Tests.** The simulator's retention was 10 s, below its progress timeout of 30 s, which hid the wait. In `TestSimulatedFaultsWithUnequalRetention`, half of the starts expire nothing, and a bare quorum needs the replicas without data. 4 of 13 seeds failed without the fix, and 4,001 pass with it.
  Its first version stopped a minority while a restarted replica's floor was on that minority alone, which is one fault too many, and hung in 17 of 1,501 seeds. It now waits until a survivor has the floor.
  `TestReplicaDiscardsDataOnlyForACurrentSnapshotBeyondItsLog` withholds the snapshot while it checks that nothing is appended, and then requires it within 1 s instead of after 15.
