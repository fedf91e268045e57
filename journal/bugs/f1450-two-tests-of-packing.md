# F1450: two tests of packing failed beside other work

- **Found by** a full test run at a load average of 140 on 32 cores.

| Test | Symptom | Cause | Change |
|---|---|---|---|
| `TestCompactionOnFullClusterKeepsTheRackToleranceOfRestoredSplitParity` | A restored volume had no retiring shard, in 3 of 104 further runs | Rarely, an object stays in the restored volume. In both runs that printed it, that volume was at 6+3 again, and survived a rack. The test was wrong | A restored volume without retiring shards must survive the domain, like a new one |
| `TestPowerLossesDuringTransfersLoseNoData` | `PackedBytes` was 0. It did not recur in 14 runs; six of them printed 1.4 to 1.8 MB | Not traced. The status may have lacked a tablet, or packing was starved | It reads the status of the wait for health, and prints it with its unknowns |

An independent model-run review found both as strict as before. The changed helper of the first also serves two other tests. The second can still fail: that status can lack a tablet too.
