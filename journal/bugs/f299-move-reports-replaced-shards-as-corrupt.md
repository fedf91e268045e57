# F299: a move beside a drain reported intact objects as undecodable

- **Found by** a model-run test of a cohort's drain during `gc`.
- **Symptom.** Without any fault, `status` warned that a move could not decode some objects, which stayed unpacked. Reads and a scrub found them intact.
- **Cause.** A move keeps the shard list of its start. The drain deleted files that its queued reads still named, and a missing file counts as corrupt.
  `handleReadOutcome` checked only that the row was live, and then excluded the object from moves for an hour.
- **Fix.** If the volume's committed shards differ from those of the request, the failure is a postponement, and the next pass reads the current shards.
  The record's version is not compared, because scrubs and the move's own damage reports change it, which could postpone a real failure repeatedly.
- **Cost.** A real failure that coincides with a change of the shards is reported one pass later.
- **Test.** `TestMoveIsPostponedIfTheShardsOfAnUnreadableSourceHaveChanged` failed before.
