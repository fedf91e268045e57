# F168: an exclusion blocked the repair of a lost rack

- **Found by** a model-run test of repair.
- **Symptom.** A rack was lost, and one link between two other nodes was broken. A fourth node became lost, and its volumes stayed blocked although every object was readable.
- **Cause.** The limit for exclusions ignored the nodes that had failed.
- **Fix.** Failed nodes count towards the limit. If most nodes of a rack, and at least 3, have failed, no node of another rack is excluded. Earlier exclusions then end too, and builds go around the link.
- **Rejected.** No exclusion beside any 3 failed nodes: a cluster of 4,000 always has those.
- **Cost.** Repaired losses counted too, which caused [F180](f180-repaired-losses-prevent-exclusion.md).
- **Scattered losses.** With large racks, an exclusion can still be a volume's fourth failure. A repair that lacks sources now reads from nodes whose reason in the map is a broken link, and every node that is up may build.
  If that keeps failing for 30 s and the node is lost, the rows are listed as undecodable, so that other repairs go on. They then return through the slower Decode steps.
- **Tests.** `TestExclusionAddsNoFailureToALostRack` and `TestExclusionAddsNoFailureToAVolumeWithScatteredLosses` in `coordinator`, and `TestRepairReadsFromAnExcludedNodeBesideThreeLosses` in `test/crash`.
