# F168: an exclusion blocked the repair of a lost rack

- **Found by** a model-run test of repair.
- **Symptom.** A rack was lost, and one link between two other nodes was broken. A fourth node became lost, and its volumes stayed blocked although every object was readable.
- **Cause.** The limit for exclusions ignored the nodes that had failed.
- **Fix.** Failed nodes count towards the limit. If most nodes of a rack, and at least 3, have failed, no node of another rack is excluded. Earlier exclusions then end too, and builds go around the link.
- **Rejected.** No exclusion beside any 3 failed nodes: a cluster of 4,000 always has those.
- **Cost.** Repaired losses counted too, which caused [F180](f180-repaired-losses-prevent-exclusion.md).
- **Scattered losses.** With large racks, an exclusion can still be a volume's fourth failure. A repair that lacks sources now reads from nodes whose reason in the map is a broken link, and every node that is up may build.
  If the builds keep failing for 30 s, the node is lost and no node of the volume reaches it, the rows are listed as undecodable, so that other repairs go on. They then return through the slower Decode steps.
  At first any persistent failure, such as a target's, had that effect.
- **A corrupt block beside two losses and an exclusion.** A model's reading of the code found it, and a model-run test showed it. Whole shards sufficed, so the excluded node counted as down: one builder tried it once, with a timeout of 1 s.
  After a slower read, or on the other end of the link, the block was listed as undecodable. The Decode step failed in the same way, so it stayed so until the next scrub.
  That step now asks the volume's nodes which of them reach the excluded ones, and repeats the undecodable blocks on such a node, without the timeout.
  The block can still be listed from the repair's build until that step. Offering the node to every build was rejected, because ordinary repairs would then wait for the broken link.
  It costs one echo of 16 KiB for each pair of nodes, only while blocks are undecodable beside an excluded node.
- **Tests.** `TestExclusionAddsNoFailureToALostRack` and `TestExclusionAddsNoFailureToAVolumeWithScatteredLosses` in `coordinator`, `TestFailingRepairSkipsRowsOnlyIfNoBuilderReachesTheExcludedNode` in `controller`,
  and `TestRepairReadsFromAnExcludedNodeBesideThreeLosses` and `TestRepairDecodesACorruptBlockFromAnExcludedNodeBesideTwoLosses` in `test/crash`.
