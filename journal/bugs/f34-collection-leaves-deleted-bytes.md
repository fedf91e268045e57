# F34: `gc --wait` succeeded while deleted bytes remained

**Found by** model-run tests of collections. Plain text remained on a node that had missed punches during a wave, in the pending parity of a paused wave, and in a copied directory.

**Cause.** A missed punch was left to an audit. Builds preceded audits, pending and damaged shards never get one, and the backlog counted only the next step. A sweep did not check on which node a listed shard was.

**Fix.** The backlog counts every untrimmed shard on a node that is up. Audits precede the builds of conversions and moves. A new step, Trim, punches pending and damaged shards without checking for missing blocks, and does not replace their later audit.
A sweep deletes a copy on another node once the original is healthy, and not before, since the copy may be all that is left.

**Cost.** `gc --wait` waits for the repair of a volume that has missed a punch.

**Test.** `TestCollectionBacklogHasVolumeThatMissedAPunchDuringItsRepair`, `TestPendingShardCatchesUpOnMissedPunches` and `TestSweepDeletesCopyOfAShardOnlyIfTheOriginalIsHealthy`.

**Two more cases,** from a model's reading of the documents: the command also succeeded during a quarantine, and after a node had failed for 5 s to delete files. It now does its other work and then fails.
It cannot tell whether a quarantined file has deleted bytes, so it fails in every quarantine. `TestRestoreKeepsNewerData` required that success, and now requires the failure.

The sweeps alone missed the second case, because a volume is dropped after them. The tablets' own last error was stale after the node's recovery. So that error causes another round of sweeps, which decides.
`TestCollectionReportsFilesThatNodesCannotDelete` showed both mistakes.

**`convert --wait`** also succeeded while a node could not delete its old parity. It now fails with the node and the error; see `TestWaitForAMergeFailsWhileOldParityCannotBeDeleted`. The wave itself still finishes, so that one node holds up no later wave.

**No fix is possible** for a quarantine, or for a node whose disk refuses to delete. No call can change the second. For the first, take a version that a client deletes in a restored cluster, and two histories:

1. Nothing happened to it after the backup. Its bytes must leave within 30 days.
2. After the backup it got a retention period of years, and a newer backup recorded that. Its bytes must stay, because that backup can be restored until the release.

Object Lock can be enabled on an existing bucket, and changes no shard file. So the restored cluster is identical in both, for every version that precedes the restore. Only the operator knows which applies, and the release says so.
Keeping the bytes can be corrected later, and punching them cannot. After lost moves, the blocks of a deleted version may likewise hold the only copy of an object that the metadata has forgotten.

Files that are created after a restore are not quarantined, so later objects are erased as usual: `TestQuarantineKeepsNoBytesOfLaterObjects`. `TestDeletedBytesLeaveQuarantinedFiles` is expected to fail.

Both cases are now [limits](../superblocks.md#limits), and that test requires the failure of `gc --wait` and the erasure after the release.

## The argument for a disk that refuses to delete

The quarantine follows a loss beyond the tolerance, so only this case needs one.

1. A disk stores an acknowledged object, and then refuses every write, as after a remount as read-only. It still answers reads. The client deletes the object.
2. Removing, punching, truncating and overwriting are all writes. No sequence of calls changes what that disk returns, so the bytes stay.
3. Refusing the DELETE keeps the same bytes, and breaks guarantee 13 for one failed disk. Marking the node down would satisfy the words of guarantee 7, and would let `gc --wait` succeed while the bytes remain, which is the original bug.
4. A key per version, erased from the metadata, would make the bytes useless, but not remove them. It cannot cover data that is already stored in plain text.

So the most that any implementation can do is to name the node and fail `gc --wait`.

An independent model-run review found that the argument holds for read-only disks. It did not cover an immutable directory, where only `unlink` fails.

**Fix of that case.** After `EPERM` or `EACCES`, `Store.Delete` punches the whole file, and still fails, so that the deletion is repeated and reported. A punch, unlike a truncation, is already ordered with the journal.
Like every punch, it also empties hard links to the file. `TestCollectionReportsFilesThatNodesCannotDelete` required that the bytes stay if only removals fail. It now requires that while punches fail too, and their erasure afterwards.
