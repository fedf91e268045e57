# F763: a bad sector whose EIO took 15 s was never repaired

- **Found by** a model-run test of disks, `slow_read_error_is_never_repaired.py`.
- **Symptom.** A scrub or drain repeated without end, and each attempt took the node down.
- **Cause.** The disk counts as hung after 10 s, so the caller had left when the error came. Nothing recorded it.
- **Fix.** The node records each `EIO` that took 200 ms or more, and for an hour answers with it at once: any scrub of that shard, and other reads that overlap the failed one.
  Reads of a single block always go to the disk. A reader that needs the shard bisects down to those, so the record of a transient error cannot make a block undecodable.
- **Rejected.** Counting timeouts of a shard as damage: a paused node or a broken link would look the same.
- **Cost.** The first read of such a sector still takes its node down for the rest of the call. After a transient slow error, the shard is rebuilt without need.
- **Tests.** `TestSlowReadErrorOutlastsItsCaller`, `TestRepairReadsAShardWithASlowErrorThatItNeeds`.
