# F109: one node of an earlier cluster stopped all servers

**Found by** a model-run test of the fix of [F85](f85-servers-that-missed-a-restore.md), which had caused it.

**Symptom.** A cluster had a restore, was emptied, and was created again with the same credentials. One storage node booted with its old directory. All metadata servers and gateways exited, and did so again at each start.

**Cause.** The root probes a node before it refuses it. It took that node's restore epoch for a restore that it had missed, and sent it to all nodes, which stored it.

**Fix.** `init` draws a random ID, which a restore keeps. It is part of the root's record, and only records with the same ID are compared.
Ignoring the nodes outside the map was rejected: a gateway with an old directory is accepted into the map, and brings the same epoch.

Such a gateway had the opposite problem too. Its calls named the old epoch, so no tablet answered it. It now discards its record once most seeds report another ID.

**Cost.** One field in the configuration (records format 3) and in `root-record`. Upgraded clusters have the ID 0.

**Test.** `TestRestoreEpochOfAnEarlierClusterStopsNoNode`, on real processes.
