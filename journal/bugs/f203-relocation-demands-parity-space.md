# F203: a relocation demanded room for a parity slot

- **Found by** a model's reading of the code, and shown by a test of the state machine.
- **Symptom.** A 6+3 volume stayed without rack tolerance, although a node of another rack had room for the data slot that had to move.
- **Cause.** The placement was offered only nodes with room for a parity slot, which is up to twice as large. Repairs and drains already had a second attempt.
- **The same mistake elsewhere.** A merge that had to move a data slot was blocked with "too few racks". A drain with `--allow-other-cohorts` left a volume in two cohorts, and a rebalance did not reunite it.
- **Fix.** Relocations, conversions, repeated splits and moves into one cohort try again with the size of the largest data slot, and begin only if each target has room for its actual shards.
  A move into a cohort places parity slots too, so it then exchanges each parity node that is too small for a larger one.
- **Cost.** A second placement for each volume that cannot be placed. The exchange tries one slot at a time within the cohort that was drawn, so it can miss a placement that exists.
- **Tests.** `TestRelocationUsesANodeWithoutRoomForAParitySlot`, `TestConversionUsesNodesWithoutRoomForAParitySlot` and `TestMoveToAnotherCohortNeedsRoomForAParitySlotOnlyOnItsParityNodes`.
