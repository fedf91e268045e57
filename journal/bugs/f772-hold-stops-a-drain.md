# F772: a closed window or a pause stopped a drain

- **Found by** a model-run test of waves, which drained one of 5 racks at 12+3.
- **How it showed.** The drain moved nothing until the window opened, and `node drain --wait` failed.
- **Cause.** The other racks can place only 6+3, so each volume has to be split first. The window exempted only volumes that violate the failure domain now, and a pause none.
- **Fix.** Neither holds the conversion of a volume that has a shard on a draining node, and a profile that the other nodes cannot place. Its jobs name no cohort, so the nodes do not hold them, and `convert pause` does not wait for them.
  A pause still holds such a conversion if it gives up redundancy, as from 12+4 to 12+3, and all old parity.
- **Tests.** `TestDrainOfARackSplitsItsVolumesDespiteAHold`, `TestPauseHoldsAConversionForADrainThatDropsAParity`. `TestDrainIsBlockedWithTheReason` used a pause to prevent the split, and now asks for the step without a conversion.
- **Cost.** Such splits use the conversion cap during a pause or outside the window. `node drain --cancel` ends that.
