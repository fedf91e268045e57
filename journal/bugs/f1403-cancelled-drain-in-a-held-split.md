# F1403: a cancelled drain discarded the progress of a held split

- **Found by** a model-run test of the fixes of waves, drains and rebalances.
- **How it showed.** After `node drain --cancel` or `node rebalance --stop` in a closed window, each volume whose move was aborted began its split again. The fix of F828 had caused it.
- **Cause.** The beginning of a move overwrote the suspended conversion's target, which deleted its shard. After an abort the replacement was unbuilt and on the wrong node.
- **Fix.** The target stays listed before its replacement. The commit keeps the replacement, and after an abort of any kind `decideDiscard` or the next operation drops it. The script then measured 1.01 times the minimum.
- **Tests.** `TestEveryEndOfAMoveKeepsTheProgressOfAHeldSplit`, `TestSimulationWithMovesAtLevel5`.
- **Cost.** The partly built shard keeps its space until the move ends. An earlier binary could build both entries of a role as one operation's targets, so this needs level 5. Below it, a completed move keeps the progress, and an aborted one loses it.
- **Expected failure.** `TestCancelledDrainKeepsTheProgressOfAHeldSplitBelowLevel5`.
