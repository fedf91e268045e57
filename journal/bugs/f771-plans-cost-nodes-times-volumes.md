# F771: the checks of a drain and of a wave to 6+4 cost nodes times volumes

- **Found by** a model-run test at scale.
- **How it showed.** On 3,960 nodes a volume's plan took 4 to 6 ms. During a wave of only 10,000 volumes, the check of a rack's drain took 36 s, where the command allows 30.
- **Cause.** A preview of the map had no derived values, so each volume built the placement pool again. A new parity slot, and a volume that leaves its cohort, searched all nodes instead of drawing from that pool. A wave's dry run held the mutex of the volume index, which a repair needs.
- **Fix.** `Map.WithDerivedValues` gives a preview its own cache. Those placements draw from the pool first. A tablet ends the check of a drain at 32 refused volumes. The dry run copies its entries, and plans outside the mutex, as in [F770](f770-rebalance-plan-blocks-repair.md).
- **Tests.** `TestPlanOfAVolumeDoesNotGrowWithTheNodeCount` counts allocated bytes per volume on 3,960 nodes. Before and now: 4.7 MB and 23 KB for a rack's drain, 3.6 MB and 23 KB for a cohort's, 702 and 43 KB for 6+4. `TestRefusedDrainPlansNoFurtherVolumes` covers the refusal. Both original scripts pass, and extrapolate to 3 and 5 s per server.
- **Cost.** A drain's check weights the nodes by their free space at its start. It still refuses a node that its own copies have filled. A refusal gives only a lower bound of the volumes that cannot move.
- **What remains.** A volume for which the pool finds no placement searches all nodes, as in a cohort of 4 racks. If the copies exceed a node's free space, the tablets repeat the check in sequence: by extrapolation 23 s for a rack of the site, at 57 µs per volume on busy cores.
