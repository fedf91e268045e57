# F307: a restore counted journal records as shard files

- **Found by** a model-run test of the fix of [F291](f291-empty-mount-discards-journal.md), which caused it.
- **Symptom.** After a power loss, 4 of 9 nodes started before their `shards/` was mounted, and the metadata was restored. `release-quarantine` was accepted although objects were unreadable,
  and they were lost permanently, also after the mount and another restore.
- **Cause.** The listing of all tablets included the shards that exist only in the journal. The survey took them for files, so it found enough files for each volume and did not set `HasAbsentFiles`.
- **Fix.** `ListShards` returns only files again. A node adds the others only to a listing of all tablets that has a root lineage, which only a sweep sends.
  The other callers are the survey and the release's check of unsurveyed nodes, which send no lineage, and the verification of a copy's original, which lists one tablet.
- **Cost.** None. No call has a new field.
- **Tests.** `TestRestoreDoesNotCountJournalRecordsAsShardFiles` failed before. `TestOnlySweepListsShardsWithoutFiles` covers both sides of the listing.

## Still open: a volume without any file

The same test found an older variant. A volume of small objects has files on only 4 nodes. If all 4 run with an unmounted `shards/`, the release succeeds, and those objects stay lost after the mount and another restore.

- **Cause.** The survey takes a volume without any file for one that was deleted after the backup, which each restore of a busy cluster has.
- **Tried.** Setting `HasAbsentFiles` for a listed row whose volume has no file. That refuses this release, but also the one after a real deletion, so operators would always add `--abandon-unreadable` ([F22](f22-restore-misses-running-nodes.md)).
- **Why no rule on the listings works.** In both of the tests below, the backup is alike, every node answers with its identity, and no node lists a file. So requiring that the holders list no file at all refuses both too.
  Journal records would tell the cases apart only after a power loss, and not after a clean stop. A fix needs a stored tie between `shards/` and the node, like [F308](f308-packing-onto-mount-points.md).
- **Not tried.** Keeping the blocks of lost rows after the release, until their objects are deleted. That changes what audits punch and what `gc` erases.
- **Tests.** `TestReleaseIsRefusedWhileAllFilesOfAVolumeAreUnmounted` is an expected failure. `TestReleaseSucceedsAfterDeletionOfAllFilesOfAVolume` passes, and failed with the attempt.

**Closed** by [superblocks](../superblocks.md), which replace the mechanisms and tests above.
