# F179: a scrub in a wave skipped the parity that was being built

- **Found by** a model-run test of the fix of K22, which caused it.
- **Symptom.** Damage in the new parity outlasted `scrub --wait` and `convert --verify`, and 3 stopped nodes then took an object.
- **Cause.** A scrub reads only the current layout, but counted for the shards that the commit added later.
- **Fix.** A scrub marks the pending shards. Their commit voids it, also if nothing retires. The next scrub is not paced, and precedes both the retirement and the end of `wait healthy`.
- **Cost.** Those volumes are scrubbed twice. `scrub --wait` returns after the first scrub, because a paused wave would hold it for good.
  `TestScrubFindsDamageInParityThatIsBeingBuilt` is the expected failure.
- **Tests.** `TestScrubRunsBesideAFailingMergeAndDoesNotCoverItsParity` and `TestParityThatMissedAScrubIsScrubbedAlthoughNothingRetires` in `statemachine`.
