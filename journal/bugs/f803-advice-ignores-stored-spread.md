# F803: `advise` understated the risk of a rack's loss

- **Found by** a model-run test of a provider's expansion: data was written on 4 racks, and 2 were added.
- **Symptom.** `status` said that a rack's loss leaves bytes without parity. `advise` said that the worst stripes keep one, and computed the risk from that.
- **Cause.** The model assumed stripes that are spread in proportion to the present nodes.
- **Fix.** From level 5 on, tablets report the bytes of each cohort's stripes by their chunks in each rack, for each profile that the advice weighs, because a conversion keeps the slots.
  The model takes the worst rack's fraction of each class where that exceeds the proportional one, which still describes future data.
- **Rejected.** The totals of `status` need no new field, but mix cohorts and profiles, and count nodes that are down.
- **Cost.** On a busy machine, the report took 46 µs for a volume in 5 racks, and 10 µs for one in 15, instead of 1.5. Evaluating all 24 profiles took 145 µs. Before `upgrade finalize` the advice is as before.
- **Test.** `TestAdviceCountsTheChunksThatRacksHold`. Script: `advice_ignores_actual_rack_spread.py`.
