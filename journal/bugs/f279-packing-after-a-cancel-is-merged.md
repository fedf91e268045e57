# F279: packing after a cancelled split ended the tolerance of its objects

- **Found by** a model-run test of the fix of F267, which had widened it to clusters of two hosts.
- **Symptom.** Small objects were written during a split, which was then cancelled. After `gc`, up to 28 of 30 were unreadable without one host.
- **Cause.** The copy was narrow enough, but had `IsNarrowed`, so the frozen policy that spared its source merged it.
- **Fix.** `BlocksMerge` also holds if the source's target profile is not its policy, and the policy would not give its tolerance.
- **Cost.** Such copies stay narrow until the next `convert`, as their sources would have.
- **Test.** `TestMoveAfterACancelledSplitBlocksAMergeThatEndsTolerance` failed before, for hosts and for racks.
