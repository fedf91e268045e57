# F1450: two tests of packing failed beside other work

- **Found by** a full test run at a load average of 140 on 32 cores.

| Test | Symptom | Cause | Change |
|---|---|---|---|
| `TestCompactionOnFullClusterKeepsTheRackToleranceOfRestoredSplitParity` | A restored volume had no retiring shard, in 3 of 104 further runs | Rarely, an object stays in the restored volume. In both runs that printed it, that volume was at 6+3 again, and survived a rack. The test was wrong | A restored volume without retiring shards must survive the domain, like a new one |
| `TestPowerLossesDuringTransfersLoseNoData` | `PackedBytes` was 0. It did not recur in 14 runs; six of them printed 1.4 to 1.8 MB | Not traced. The status may have lacked a tablet, or packing was starved | It reads the status of the wait for health, and prints it with its unknowns |

An independent model-run review found both as strict as before. The changed helper of the first also serves two other tests. The second can still fail: that status can lack a tablet too.

## The second test, traced further

A status cannot easily show 0 after any packing: an unanswered tablet counts with its last totals, and none of 40 statuses in 10 runs on overloaded cores had an unknown.
But packing was slow in those runs. After the first power loss, two had packed nothing and three under 60 kB, of over 1 MB. After the second, the least was 181 kB.
A pass skips the volumes in conversion, each wave seals the destinations of running moves, and a new leader waits a second for its first pass. The test's waves follow each other at once, and nothing promises a pass between them. That is the likely cause, although no run ended with 0.

The test now waits before its last round until a row has been packed. In those 10 runs it would not have waited. The final assertion is unchanged, and now also shows that the counter outlasts a power loss.
