# F756: repair made the metadata servers low on space

- **Found by** a model-run test of disks, `repair_fills_metadata_reserve.py`.
- **Symptom.** After repairs within a full cohort, every PUT got 507 beside an empty cohort.
- **Cause.** With a reserve R, metadata is low on space below 3R/4, but repair took all except R/2, and merges all except 3R/4.
- **Fix.** A node that also has the metadata role leaves it 3R/4, and treats the last quarter as its reserve. Clients stop where they did, and the planner sees the smaller share in the node's report.
- **Rejected.** A lower mark for metadata: it cannot fall below 128 MiB. Preferring another cohort in the planner: it does not help if that cohort is added after the repair.
- **Cost.** On a full cluster, such a node takes R/8 of repairs instead of R/2, also if `metadata/` is on another disk.
- **Test.** `TestNoShardTakesTheSpaceThatMetadataNeeds`.
