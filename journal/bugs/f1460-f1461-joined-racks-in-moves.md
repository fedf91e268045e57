# F1460, F1461, F1463: other placements saw only the joined racks

- **Found by** a model-run test of the fix of [F1432](f1432-repair-in-joined-racks.md). Five racks held 12+3, and the files of one named another.

| ID | Symptom | Cause | State |
|---|---|---|---|
| F1460 | After a rebalance, the loss of a rack made objects unreadable | A move between two joined racks changed no count in `newRackSpreadCheck` | Fixed: it counts the recorded racks too. `TestRebalanceBesideJoinedRacksKeepsTheRecordedSpread`; the script passes |
| F1461 | A shard that was repaired into a full rack did not return after the disk's replacement, and the loss of that rack made objects unreadable | `Relocate` and `isRelocationUseful` accept only a placement that survives a joined rack | Open; no fix was tried. `test/openbugs/testdata/leads/f1461_*.py` is an expected failure |
| F1463 | A node was repaired onto the rack that its file named, and returned intact. The loss of that rack made objects unreadable | `listDisplacedByRepair` sees one domain, so the original retires | Open; no fix was tried. `f1463_*.py` in the same directory |

- **Cost.** One more count per candidate of a rebalance.
- 275d141b passes all three scripts.
- The joins stay. Before them, such a rack had a conflict, and its shards were rebuilt on the four others. [The design](f1430-f1431-mistyped-racks.md) needs a change, not a fallback in each placement.
