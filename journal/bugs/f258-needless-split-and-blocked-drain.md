# F258: a restore split a volume needlessly, and held parity blocked a drain

- **Found by** a model-run test of the fix of [F238](f238-restore-undoes-split-for-hosts.md), which caused it.
- **Symptom.** With 3 or 4 racks and a parity node down in the restore, a sole volume that was never split became 6+3, and could not be merged. Split parity that a restore had kept blocked a drain with "too few hosts".
- **Cause of the split.** The restore takes missing hosts for a possible split. Its record names no domain, so the volume was split for a rack tolerance that it never had, and no merge gives that up.
- **Cause of the block.** A drain places slots for the current profile, on which the held parity need not give any tolerance. The shards on the draining node were then needed for ever, and counted against a repeated split.
  The same held for racks.
- **Fix.** A volume without parity of the split is split for racks only if its profile or its policy can be rack tolerant. That holds whenever the racks of the backup allowed the profile,
  because a removal or a confirmation keeps a policy rack tolerant or is refused. If a leaving node cannot give up its retiring shards, the repeated split is decided without them.
- **Cost.** A drain can split a volume, which is then off its policy. A volume without parity of the split no longer gains rack tolerance from a record for hosts.
- **Limits.** A volume that cannot regain its host tolerance at 12+3 after a repair is still split. With 3 or 4 racks it is then rack tolerant, and stays at 6+3.
  The drain stays blocked if the other nodes cannot give the tolerance in the narrower profile either. For hosts it also stays blocked after another wave, because the policy would merge the volume again. `convert` to the narrower profile ends both holds.
- **Tests.** `TestRestoreWithAMissingNodeDoesNotSplitAHostTolerantVolume`, `TestVolumeWithoutSplitParityIsSplitForRacksOnlyIfItsPolicyIsRackTolerant`,
  `TestDrainFinishesWhileRestoredSplitParityIsHeld` and `TestDrainRepeatsAnUndoneSplitThatNeedsTheDrainedNode` failed before.
  `TestNeverSplitVolumeReturnsToItsPolicyAfterARepair` and `TestDrainFinishesWhileRestoredSplitParityIsHeldAfterAnotherWave` show the limits, and are expected to fail. A drain whose other nodes cannot give the tolerance has no such test, because finishing it would end that tolerance.

**Closed** by the rules of [fit and release](../fit-and-release.md).
