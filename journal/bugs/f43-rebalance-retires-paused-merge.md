# F43: a rebalance deleted the old parity of a paused merge

- **Found by** a model-run test of open leads.
- **Symptom.** The paused wave finished without `resume`.
- **Cause.** A move waits for retiring shards, so any running rebalance exempted all retirements from the pause.
- **Fix.** The rebalance skips such volumes.
- **Cost.** They stay where they are until the next rebalance.
- **Test.** `TestRebalanceSkipsVolumeOfPausedMerge`.
