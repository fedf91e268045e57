# F1407: a drain that needed a lost node did not name it

- **Found by** a model-run test of the fixes of waves, drains and rebalances.
- **How it showed.** On 16 nodes at 12+3 with one lost, `node drain --wait` failed with only "too few other nodes with free space".
- **Cause.** A placement omits the nodes that are down or lost, so its error cannot name them.
- **Fix.** While a volume waits, the progress and the error of `node drain --wait` list those nodes. The wait itself is F281.
- **Test.** `TestWaitForDrainNamesTheNodesThatAreDownOrLost`.
- **Cost.** The list can include a node that the drain does not need.
