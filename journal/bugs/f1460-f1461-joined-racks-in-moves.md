# F1460, F1461, F1463: placements saw only the joined racks

- **Found by** a model-run test of the fix of [F1432](f1432-repair-in-joined-racks.md). Five racks held 12+3, and the files of one named another. 275d141b passes all three scripts.

| ID | Symptom | Cause |
|---|---|---|
| F1460 | After a rebalance, the loss of a rack made objects unreadable | A move between two joined racks changed no count in `newRackSpreadCheck` |
| F1461 | A shard that was repaired into a full rack did not return after the disk's replacement, and the loss of that rack made objects unreadable | `Relocate` and `isRelocationUseful` accepted only a placement that survives a joined rack |
| F1463 | A node was repaired onto the rack that its file named, and returned intact. The loss of that rack made objects unreadable | `listDisplacedByRepair` saw one domain, so the original retired |

## Design

The [joins](f1185-renamed-racks-and-reboots.md) had replaced a node's rack for every planner. That is safe only while a stripe fits the joined racks. Otherwise all layouts look equally bad, and each planner needed a fallback of its own.

`placement.Node.Rack` is the recorded rack again, and the join is one more level above it. `placement.RankSlots` orders layouts: node, host, recorded rack, joined rack.
Repairs, relocations, drains, rebalances, conversions and the release rule compare that rank. A joined rack is a union of recorded ones, so the higher level implies the lower.
Code that ignores the joins can now only miss their additional protection. The failure domain, the fitted profiles and the advice use the recorded racks, and `status` uses the joined ones.
A write prefers the joined racks, also at the cost of a narrower stripe, and requires the recorded ones.

| Option | Why not |
|---|---|
| Planners ignore the joins, and `status` is degraded | A rebalance onto new hosts in renamed racks would put 4 chunks into a real rack |
| A join applies only to profiles that fit it | Whether they fit changes with each failed or full node, which was F1430 |
| A node with another rack refuses to start | One wrong `deploy` would take the root that must confirm |

- **Cost.** Without joins, one more pass over a volume's slots or candidates. In three alternating runs of `BenchmarkPlanOfAVolume` on a busy machine, the plan of a rack's drain took 56 to 68 µs, against 39 to 60 before. The other ranges, and those of `BenchmarkNewVolume`, overlap further.
  With joins, a placement can take two searches, which was not timed.
- **Limit.** The rank counts tolerated domains. A placement that satisfies a joined rack can put 3 chunks into a recorded rack where 2 would fit.
- **Tests.** `TestUnconfirmedRacksCostNoProtection` runs 200 random histories, of which 13 fail without this design. 3,000 pass with it. `TestRebalanceBesideJoinedRacksKeepsTheRecordedSpread` covers F1460. The three scripts pass.
