# F1130: a wave on one cohort ran the builds of the whole cluster

- **Found by** a model-run review of the wave at the site's size.
- **How it showed.** By calculation, a split of 800 of 4,000 nodes ran 7,920 builds with 71,000 long polls. On 27 hosts each volume was then in conversion for 35 hours, with its new parity beside the old.
- **Cause.** `workload.GetLimit` gave conversions two workers per node of the cluster, although a wave builds only on its cohorts.
- **Fix.** During a wave, conversions do not count the storage nodes of other cohorts, or of paused ones. Repair and packing still count all nodes.
- **Test.** `TestWaveHasWorkersForItsOwnCohorts`.
- **Cost.** A conversion outside the wave's cohorts, as after a change of a label, shares the wave's workers.

**Without the fix.** The test fails if a conversion counts all nodes.
