# F244: a drain was refused on unequal racks

- **Found by** a model-run test of drains.
- **Symptom.** At 6+3 on racks of 6, 5 and 5 nodes, the drain of a parity node was refused with "too few other racks", although a rack-tolerant placement existed. Hosts gave "too few hosts" in the same way.
- **Cause.** A parity slot needs a node without a data slot. The only one was in a rack that had 3 chunks of a stripe, and the drain moved other slots only if no such node existed.
- **Fix.** If a drain's placement is refused and tolerates a smaller failure domain than the volume does, `Relocate` moves the excess data slots in the same operation. The result passes the same checks.
- **Rejected.** The same change in `placeVacatedSlots` would make a repair copy healthy shards before it restores the redundancy. A relocation follows a repair anyway.
- **Cost.** Such a drain also copies up to one data slot per stripe for each parity slot. Slots of different stripes may then share a node, which a later merge has to move.
- **Tests.** `TestDrainMovesOtherSlotsToKeepTheToleratedDomain` and `TestDrainMovesOtherSlotsToNodesWithoutRoomForParity`. Of 600 random layouts with a possible drain, 14 were refused before, and none after.
