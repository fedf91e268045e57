# F121: a late builder writes deleted bytes into pending parity (open)

- **Found by** a model-run test of the fixes of F34 and F102.
- **Symptom.** Three nodes were stopped in a split. The wave was paused, objects were deleted, and the nodes continued. `gc --wait` succeeded while 4 parity files held deleted plain text.
- **Cause.** F102's fence covers only committed shards. A pending shard that has had all punches is not trimmed again before its commit.
- **Not attempted yet.** `HasAllPunches` could hold for one collection epoch only.
- **Test.** `test/reproductions/late_builder_writes_pending_parity.py`, expected to fail.
