# F1406: a paused wave left few workers to the splits of a drain

- **Found by** a model-run test of the fixes of waves, drains and rebalances.
- **How it showed.** On 60 nodes in 5 racks, the drain of a rack took over twice as long under a pause as under a closed window.
- **Cause.** The fix of F1130 counts no node of a paused cohort, or of one outside the wave. Since the fix of F772, splits run there.
- **Fix.** A cohort also counts if it has a draining node, and the other nodes cannot place the widest stripe.
- **Test.** `TestPausedWaveLeavesWorkersForTheSplitsOfADrain`.
- **Cost.** During such a drain, the wave's own cohorts can take those workers too.
