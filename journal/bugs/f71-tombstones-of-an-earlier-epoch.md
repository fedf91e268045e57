# F71: tombstones of an earlier restore epoch

A model-run test of restores kept the directory of a drained metadata server, which held no replica. The server joined the restored cluster, and never became a voter.

Its tombstones named the memberships that had removed it. A restore starts the membership indexes again, so those looked newer than every membership of the new groups, and the server ignored their bootstraps.

A host now deletes its tombstones, durably, before it saves another epoch. They have no use there, since hosts of different epochs exchange no Raft messages. A server that an earlier version has already taken into a new epoch needs its `metadata/` moved away.

Test: `TestDrainedServerTakesReplicasOfALaterRestoreEpoch`.
