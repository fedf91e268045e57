# F1649: `rebalance --cohort a --wait` waits for the moves of another cohort

- **Found by** a model-run test of the fixes of F1561 and F1562.
- **Symptom.** Cohort a is even and has a paused split. Its wait lasts as long as cohort b has a running move.
- **Cause.** The tablets report the running moves of all cohorts as one count. `getRebalanceRemainder` attributes them to each cohort with a node whose planned bytes differ from its stored ones, and the pending shards of a conversion differ too.
- **Considered.** Counting only the nodes that lose bytes: a node can be the source of a move and the target of a parity at once, so the wait could end too early, which is worse.
- **Open.** The fix is a count of moves per cohort in `GetNodeUsage`. That changes a call, and needs a format level. The expected failure is `f1649_rebalance_wait_takes_a_conversion_for_a_move.py`.
