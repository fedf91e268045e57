# F179: a scrub in a wave skipped the parity that was being built

- **Found by** a model-run test of the fix of K22, which caused it.
- **Symptom.** Damage in the new parity outlasted `scrub --wait` and `convert --verify`, and 3 stopped nodes then took an object.
- **Cause.** A scrub reads only the current layout, but counted for the shards that the commit added later.
- **Fix.** A scrub marks the pending shards. Their commit voids it, also if nothing retires. The next scrub is not paced, and precedes both the retirement and the end of `wait healthy`.
- **Second fix.** `scrub --wait` still returned without reading that parity. A scrub now also verifies the built blocks of the pending shards, of a suspended conversion too, by checksums and equations.
  Damage aborts the operation, which begins again. The scrub skips a pending shard that it cannot reach, so that a failing target starves no scrub; the scrub after the commit covers it.
- **Rejected.** Waiting for the commit and the next scrub, because a paused wave would hold the command for good.
- **Cost.** Those volumes are scrubbed twice, and the first scrub also reads what has been built.
- **Tests.** `TestScrubRunsBesideAFailingMergeAndDoesNotCoverItsParity` and `TestParityThatMissedAScrubIsScrubbedAlthoughNothingRetires` in `statemachine`.
  For the second fix, `TestScrubReadsTheParityOfAnUncommittedSplit` in `test/crash`, which failed before, and `TestScrubFindsDamageInParityThatIsBeingBuilt`, which was the expected failure.
