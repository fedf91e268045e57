# F1404: a drain discarded the held fourth parity of a volume

- **Found by** a model-run test of the fixes of waves, drains and rebalances.
- **How it showed.** In a paused conversion to 12+4, a drain moved a shard onto the node of the partly built parity, although another node was free. The conversion began again elsewhere.
- **Cause.** Drains and rebalances saw only the committed slots.
- **Fix.** A rebalance skips the nodes on which the volume's conversion adds a slot. A drain first tries the other nodes of the volume's cohort. The script then measured 1.01 times the minimum.
- **Tests.** `TestDrainAvoidsTheTargetOfAHeldConversion`, `TestRebalanceAvoidsTheTargetOfAHeldConversion`.
- **Cost.** A drain without another node still takes that one, and a repair may always do so.
- **Expected failure.** `TestRepairAvoidsTheTargetOfAHeldConversion`.
