# F86: a repair during a rack outage ended the rack tolerance of old objects

**Found by** a model-run test of racks. One of five racks was off for longer than the repair delay and returned. The loss of another then made up to 35 of 40 objects unreadable.

**Cause.** The repair put 4 chunks into one rack and retired the absent shards, which the sweep deleted on their return.

**Fix.** While a volume lacks the tolerance that the cluster allows, a retirement keeps the intact shards in other racks whose nodes may return. They protect the volume from the moment of that return, and a relocation reinstates them without a copy unless they have missed a scrub.

**Cost.** The lost nodes stay in the volumes' records until they return or are removed with `--dead`.

**Test.** `TestRackThatReturnsAfterItsRepairRestoresRackToleranceAtOnce` in `statemachine`.
