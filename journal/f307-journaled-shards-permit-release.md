# F307: a restore counted journal records as shard files

- **Found by** a model-run test of the fix of [F291](f291-empty-mount-discards-journal.md), which caused it.
- **Symptom.** After a power loss, 4 of 9 nodes started before their `shards/` was mounted, and the metadata was restored. `release-quarantine` was accepted although objects were unreadable,
  and they were lost permanently, also after the mount and another restore.
- **Cause.** The listing of all tablets included the shards that exist only in the journal. The survey took them for files, so it found enough files for each volume and did not set `HasAbsentFiles`.
- **Fix.** `ListShards` returns only files again. A node adds the others only to a listing of all tablets that has a root lineage, which only a sweep sends.
  The other callers are the survey and the release's check of unsurveyed nodes, which send no lineage, and the verification of a copy's original, which lists one tablet.
- **Cost.** None. No call has a new field.
- **Tests.** `TestRestoreDoesNotCountJournalRecordsAsShardFiles` failed before. `TestOnlySweepListsShardsWithoutFiles` covers both sides of the listing.
