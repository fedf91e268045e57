# F1565: a held wave to a stricter placement refused or blocked drains

- **Found by** a model-run test of the operator's tools: 20 nodes in 5 racks, a wave from 12+4 to 12+3 that awaits its window, and the drain of one node.
- **Symptom.** "too few other racks: 12+3 would not survive the loss of a rack". The same drain succeeded before the wave and after it.
- **Cause.** The vacated slots were placed for the present profile only, and that one placement was then checked against the target too.
- **Fix.** `planDrainForTarget` places them again for the target. If no spare node suits both profiles, it keeps the first placement, provided that the conversion can relocate it within the cohort. That is the layout of a drain before the wave.
- **Cost.** In the second case the conversion moves a shard of that volume.
- **Tests.** `TestHeldConversionToAStricterPlacementDelaysNoDrain`, `TestDrainWaitsIfTheHeldConversionCouldNotFollowIt`.
