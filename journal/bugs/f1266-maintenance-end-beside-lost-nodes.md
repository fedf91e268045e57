# F1266: `maintenance end --wait` succeeded although the rack was lost

- **Found by** a model-run test of the operator's tools.
- **How it showed.** The maintenance expired before the command began. The command waited until the nodes were lost, and then succeeded, so an upgrade loop went on to the next rack.
- **Cause.** The fix of [F1004](f1004-maintenance-awaits-a-dead-node.md) failed only for a node that was in maintenance at the first poll, and no longer awaited any other once it was lost.
- **Fix.** The first poll alone decides which nodes are awaited, and the loss of any of them fails the command. So does a selection in which all nodes are lost already.
- **Test.** `TestWaitFailsForNodesWhoseMaintenanceHasExpiredBeforeIt`.
- **Cost.** After a maintenance has expired, a disk that had failed before it also fails the command, once.
