# F131: a lost node finished a paused merge

- **Found by** a model-run test of the fixes of waves and repair.
- **Symptom.** After the repair of a lost node, a paused merge deleted its old parity. So did a drain.
- **Cause.** A retirement dropped all retiring shards or none, and the pause exempted volumes that had one on a leaving node.
- **Fix.** While a pause, the policy or a lack of racks holds the old parity, a move builds it on the node that has taken its slot. A `RetireLeaving` step then drops only the shards on the leaving nodes.
  The first version of that step read no samples, and 7 of 2,500 simulations with silent damage rejected it. It now has all checks of a retirement.
- **Cost.** The move uses the cap of repair. If the wave has dropped a parity slot and no node can take it, the drain of its node is blocked until the wave is resumed or cancelled.
- **Tests.** `TestPauseKeepsOldParityWhenANodeLeaves`, which failed before. `TestPausedWaveReadsNoSamplesUnlessADrainWaits` had required the drain to finish the merge, and now requires that it does not.
