# F187: a block that one stripe could not decode was not repaired in the other

- **Found by** a model-run test of the fix of [F134](f134-narrow-rows-are-not-repaired.md).
- **Symptom.** Four nodes of one 6+3 stripe were off. Four of the other stripe failed, each after the previous repair. When the first four returned, 3 of 36 objects stayed unreadable.
- **Cause.** The list of undecodable blocks belongs to the volume, so repairs skip them in every stripe. The Decode step that follows wrote a block to all of its targets or to none, and did not run while a stripe lacked too many shards.
  F134's fix listed whole rows. One corrupt block beside three lost nodes, as in [F6](f06-undecodable-block.md), had the same effect.
- **Fix.** Decode retries the skipped blocks for each target alone, and also runs beside a blocked stripe, where it removes nothing from the list.
  A repair that has lost its sources is aborted once another repair or a Decode step is possible, because it blocked both.
- **Rejected without a trial.** One rebuild for each stripe. In the nested basis the first stripe's parity covers all slots, so it can be undecodable while that stripe's data is not.
- **Cost.** An attempt reads its sources once more for each target. The other stripe regains these blocks through Decode steps of 256 blocks, which are slower than jobs, and start again after each repair.
- **Lost parity.** A slot moves as a whole, so a lost parity slot at first waited for the blocked stripe, and successive failures destroyed the other. That stripe's own parity is now built as a retiring shard,
  at the cost of one more shard per stripe and slot until the volume is whole. Moving the slot with skipped rows was rejected: if the second stripe is blocked, neither nested parity can be computed.
- **Inconsistent parity** was part of every repair, and blocked them all if its stripe had lost 3 nodes. A partial repair now omits it.
- **Test.** `TestStripeIsRepairedInBlocksThatAnotherStripeCannotDecode` and `TestLostParityIsRebuiltBesideABlockedStripe` in `test/crash`,
  `TestRepairThatLostItsSourcesYieldsToAnotherStripe` and `TestUnbuildableInconsistentParityDoesNotBlockAnotherStripe`.
