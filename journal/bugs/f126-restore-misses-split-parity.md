# F126: a node that was down in a restore cost the rack tolerance of a later split

- **Found by** a model-run test of F88's fix.
- **Symptom.** In F88's case with one node down, 2 or 3 of 24 objects were unreadable without one rack, in 2 of 3 runs. `status` warned.
- **Cause.** The restore did not list that node's 6+3 parity, and nothing rebuilds retiring parity. The rest gave no rack tolerance, so it was retired.
  The runs differed in whether that node had a parity slot, and whether drained copies made up for it.
- **Fix.** A volume that has such parity from before a restore, survives no rack loss with it, and cannot be relocated, is split again as a repair. The parity stays until then.
  Adopting the files of the returning node was rejected, because that node may never return.
- **Cost.** The volume is then off its policy.
- **A volume without any such parity** was at first not split. The restore now records a split that it finds in any volume. Until the next wave, the rule covers all restored volumes of that profile,
  if the backup's racks allowed it.
- **A cluster without any such parity** looks like one that never split, so a rule for it also splits some of those. For a large cluster that would fill its disks in the middle of an outage.
  But a split puts parity on each node with a parity slot. If 4 such nodes have only the backup's parity, at least one is not an old disk, and the volumes were not split.
  With fewer, which takes about one volume, the restore assumes a split to the widest profile that is rack tolerant on the nodes that it has reached.
  The cost is that such a volume, if it never was split, is off its policy while a rack is missing.
- **Test.** `TestRestoreRebuildsSplitParityOfMissingNode`, in which one large rack makes every parity necessary, `TestRestoreRepeatsSplitOfVolumeWithoutAnySplitParity`,
  and `TestRestoreRepeatsSplitOfClusterWithoutAnySplitParity`. `TestSplitIsPossibleOnlyIfFewNodesHaveParityAndRacksAreMissing` covers the limit.
