# F255: compaction gave up the tolerance of a split that a restore had undone

- **Found by** a model-run test of the fixes of [F238](f238-restore-undoes-split-for-hosts.md) and [F249](f249-restore-retires-parity-of-reported-racks.md).
- **Symptom.** After a backup at 12+3 on too few racks, a split, a restore and the release, `gc` moved objects into plain 12+3. Of 124, 31 were unreadable without one host, and 55 without one rack.
- **Cause.** The rule of [F2](f02-move-drops-rack-tolerance.md) took a source's tolerance from its current layout and the recorded racks.
- **Fix.** `GetSourceTolerance` applies the conditions that hold retiring shards or repeat a split, by the recorded racks and by the reported ones. It asks for no more than the permanent nodes allow, so deleted bytes can still be removed.
  The space of the copy is compared with that of the profile which gives the tolerance, so the move may use the reserve of a full cluster.
- **A narrower destination is not enough for hosts.** A policy that cannot be host tolerant merges a volume that is, so it would merge the destination at once.
  Such a destination is therefore created without `IsNarrowed`. After a restore, a packed volume that is narrower than its policy and lacks that flag keeps its host tolerance until a later wave of its cohort, and passes that on in a move.
  This also covers a packed volume that was written after the split, and that the restore has recovered. Blocking the merge of every narrow packed volume was rejected, because those of an outage must be merged.
- **Cost.** The copies, and the objects that share their rows, stay at the narrower profile until the next `convert`. In a restored cluster, so does a host-tolerant packed volume that enters a cohort whose wider policy cannot be host tolerant.
  A destination that is created during a wave blocks it, as its source does.
- **Limit.** A volume whose rows are all so short that they survive a rack or host without the split's parity retires it. Packing then gives its objects the tolerance of the policy, like any other small object.
- **Tests.** `TestCompactionKeepsTheHostToleranceOfRestoredSplitParity` and `TestCompactionOnFullClusterKeepsTheRackToleranceOfRestoredSplitParity` failed before. The two files `sourcetolerance_test.go` cover the merge, repeated splits and reported racks.

## Other paths that rewrite data

This is from reading the code.

| Path | Result |
|---|---|
| Packing, compaction, and the rewrite of rows with deleted or damaged bytes | All reserve their destination in `reserveTarget` |
| Drain, rebalance, relocation and repair | They move shards within a volume. The replaced shards are retiring, so the hold covers them |
| `CopyObject` and `UploadPartCopy` | A copy is a new write under the policy, and its source stays |
