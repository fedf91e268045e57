# F1405: a drain cancelled the running batches of a split

- **Found by** a model-run test of the fixes of waves, drains and rebalances.
- **How it showed.** A drain just after the window had closed made the wave exceed its bound by one round of batches.
- **Cause.** `isPreempted` treated the drain like a repair, which does not wait for batches. The rule for a held conversion, which does wait, was not reached.
- **Fix.** Only a repair preempts. The script then measured 1.01 times the minimum.
- **Test.** `TestOnlyARepairCancelsTheRunningBatchesOfAHeldSplit`.
- **Cost.** The move of such a volume begins after its running batches have ended.
