# F1592: a drain was refused for the space of its own nodes

- **Found by** a model-run test of the fix of [F1510](f1510-drain-check-omits-its-splits.md), which had caused it.
- **Symptom.** One of five racks was 85% full at 12+3, and the others under 10%. Its drain, which needs a split of each volume, was refused.
- **Cause.** The check summed the growth of the splits on the draining nodes too, although each move frees that space again.
- **Fix.** It sums the growth only on permanent nodes. Each single split must still fit on the draining ones.
- **Cost.** None.
- **Test.** `TestDrainCheckOmitsTheGrowthOnDrainingNodes`. The script passes.
