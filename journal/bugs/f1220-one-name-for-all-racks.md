# F1220: one wrong rack name on all racks refused every write

- **Found by** a model-run test of recorded histories. It was a regression of the fix of [L9](l09-unconfirmed-rack.md): 275d141b keeps the recorded racks and warns.
- **Symptom.** One `deploy` gave all storage hosts the name of their hall. After their restarts, all had a rack conflict and counted as down, and PUT answered 503.
  After the [redesign](f1185-renamed-racks-and-reboots.md) they stayed up, but their 6 racks counted as one, and PUT still answered 503. One name for two racks already passed then, in a rolling restart with a PUT after each rack.
- **Cause.** A join is safe under both names only if something can be placed on its result. Nothing bounded it.
- **Fix.** If the joined racks have no placement for the narrowest write of a policy, and the recorded ones have, the recorded racks count and `status` is degraded. The rule depends only on the present map.
- **Why that is safe enough.** A wrong name and a real move of all hosts into one rack give the same map. The first is within the tolerance. The second leaves fewer than the 5 racks that the guarantees assume, so that the loss of that rack takes the earlier data too.
- **Cost.** After such a real move, writes are acknowledged although they do not survive the rack, until `node confirm`. Valid renamings beside the wrong one are ignored meanwhile, too. Each change of the map's configuration now visits all nodes twice. It was not timed.
- **Tests.** `TestJoinThatPreventsWritesIsIgnored` and `TestOneNameForAllRacksRefusesNoWrite`. The script passes. `test/openbugs/testdata/placement/f1220_*.py` is an expected failure for the cost.
