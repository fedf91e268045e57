# F275: a drain was refused after a repeated split for hosts

- **Found by** a model-run test of the fix of [F257](f257-split-that-first-gave-host-tolerance.md), which exposed it.
- **Symptom.** After a restore had repeated a split on 3 hosts of 6 nodes, a drain failed with "too few other nodes with free space: 12+3 needs 15", although 17 nodes had space.
- **Cause.** A drain keeps the slots suitable for the volume's target profile, which the policy of the backup sets to 12+3. The slots that keep 6+3 host tolerant shared a node between two stripes, which 12+3 forbids.
- **Fix.** A drain does not check the target profile while a restore blocks that merge for host tolerance. The checks of the current profile are unchanged.
- **Cost.** A later merge may first have to move data slots, so that they are on distinct nodes.
- **Test.** `TestDrainFinishesAfterARepeatedSplitForHosts` failed before. It also merges the volume afterwards.
