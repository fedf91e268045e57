# F1004: the upgrade loop hung at a rack with a dead disk

- **Found by** a model-run test of the operator's tools, `upgrade_loop_hangs_on_dead_disk.py`.
- **How it showed.** `maintenance end --rack --wait` never returned, and the rack took no writes until its maintenance expired.
- **Cause.** The command waited for every selected node, also for one that had failed before the maintenance, and changed nothing until then. `start` also postponed that node's repair.
- **Fix.** `start` on a host, rack or cohort leaves out a node that is down outside a maintenance, unless the whole selection has failed. `end --wait` awaits neither such a node nor a lost one, unless it is named. It returns each other node to service once that is up, so a disk that dies in the restart holds back only itself. If that one becomes lost, the command fails, so that a binary that does not start stops the loop.
- **Options.** A flag "was down" in the intent needs level 5, and so would not help the upgrade to it. A `start --wait` that waits until the node is lost stalls for the repair delay. A timeout cannot tell a dead disk from a slow reboot.
- **Tests.** `TestMaintenanceEndsBesideADeadNode`, `TestMaintenanceAwaitsOnlyTheNodesThatItHasStopped`.
- **Cost.** To postpone the repair of a failed node beside running ones, the operator must name it; `start` lists it. If such a node comes up after `start` has returned, it takes writes, and its stop counts as an ordinary failure.
