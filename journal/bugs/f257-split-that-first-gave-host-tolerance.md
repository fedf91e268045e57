# F257: a restore did not repeat a split that first gave host tolerance

- **Found by** a model-run test of the fix of [F238](f238-restore-undoes-split-for-hosts.md).
- **Symptom.** Three hosts have 12+3 in the backup, and are then split to 6+3. With a parity node down in the restore, up to 3 of 12 objects were unreadable without one host.
- **Cause.** A volume is split again for hosts only if its merge would then be refused, because the policy would otherwise undo the split. That takes hosts that allow the wider profile, or the restore's record of a split.
  The restore wrote that record only if the hosts of the backup allowed the wider profile.
- **Fix.** It also records a split whose parity it has found, if only the narrower profile can be host tolerant. A further restore keeps the record of its backup, because a new backup and restore
  is the documented remedy for missing nodes. The relocation of a volume with a pending merge uses the same condition as the check of that merge.
- **Cost.** Until the next wave, every restored volume of the wider profile that survives no host loss is split, also one that the original wave had not reached. `convert` merges them again.
- **Limits.** Two cases look like volumes that never were split, and stay at the wider profile.
  - No volume has any parity of the split.
  - The volume has none, and the split first gave rack tolerance. A needless split could then never be merged; see [F258](f258-needless-split-and-blocked-drain.md).
- **Tests.** `TestRestoreRepeatsASplitThatFirstGaveHostTolerance`, `TestRepeatedSplitForHostsOutlastsASecondRestore` and `TestRepeatedSplitIsRelocatedForHostsWithoutAMerge` failed before.
  The first one demanded a split while it was expected to fail. On some of its random layouts the remaining shards survive every host, so it now checks the record, and reads without each host.
  `TestPartialSplitParityOnThreeHostsIsRebuiltAndMergedOnlyByAWave` covers the split on a fixed layout.
  `TestRestoreWithoutSplitParityRepeatsASplitThatFirstGaveTolerance` shows both limits, and is expected to fail.
- **Why no fix was built for the limits.** This is an argument from the code, not an experiment. The backup precedes the split, and the restore finds none of its parity, so its inputs are those of a cluster that was never split.
  Any rule therefore treats both alike. Splitting both raises the stored size from 1.25 to 1.5 times, and on 3 or 4 racks cannot be undone, which was F258. Telling them apart needs a record of the split outside the metadata, which is a change of format.

Closed by the stored failure domain; see `failure-domain-setting.md`.
