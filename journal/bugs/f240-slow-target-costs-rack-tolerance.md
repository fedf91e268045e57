# F240: the replacement of a slow repair target gave up the rack tolerance

- **Found by** a model-run test of repair, which froze the disk of the only suitable spare node for 8 s.
- **Symptom.** The repair put a fourth chunk of a stripe into another rack, and reads failed after that rack's loss. The spare node had space only for repair, so no relocation moved the slot back.
- **Cause.** The fix of [F216](f216-repair-waits-for-replaced-target.md) accepted any other placement, as for an unreachable target. So did the samples of a slow disk.
- **Fix.** A slow target is kept if its replacement would tolerate a smaller failure domain, unless the volume's next loss would be fatal.
- **Cost.** Such a repair runs at the speed of the slow disk, and holds a worker meanwhile.
- **Not changed.** A repair does not wait for a target that is unreachable, and a relocation never takes the space that is reserved for repair. After such a replacement, the tolerance returns only with space for clients in the right rack.
- **Tests.** `TestRepairKeepsTheSlowTargetThatRackToleranceNeeds` in `test/crash`, and `TestSlowTargetIsReplacedAtTheCostOfRackToleranceOnlyIfTheNextLossIsFatal`.
