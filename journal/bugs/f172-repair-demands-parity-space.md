# F172: the repair of a data shard demanded the space of a parity slot

- **Found by** a model-run test of repair.
- **Symptom.** On a full cluster, a lost data shard was not rebuilt although it fitted every node's reserve.
- **Cause.** A placement was offered only nodes with room for the largest slot, which at 6+3 holds two shards.
- **Fix.** If that fails and only data slots move, the largest of those decides. Drains had the same mistake, and share the fix.
- **Rejected.** Using the smaller size first: a node could then get a data slot of each stripe, and have room for one.
- **Test.** `TestDataSlotMovesToANodeWithoutRoomForAParitySlot` in `statemachine`.
