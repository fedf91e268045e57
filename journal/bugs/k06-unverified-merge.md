# K6: a merge without `--verify` can lose a row with four bad chunks

**Found by** the design of the [merge's checks](../merge-verification.md), which recorded it. Two unnoticed bad chunks in each half are readable as 6+3, and lost as 12+3.

**Cause.** A merge reads no data but its samples.

**Why it stays open.** Take any block that a merge does not read. The merge behaves the same whether that block is good or bad, and deletes the old parity in both cases.
To exclude four bad chunks in a codeword it has to read all but three of its 15 chunks, which is as much as re-encoding reads, and breaks the traffic bound. `--verify` is that choice.
Four bad chunks also exceed the tolerance of 12+3, the weaker of the two codes, so the promise on durability holds.

Keeping the old parity until the next periodic scrub would cost no reads. It would delay the freed space, and the end of the wave, by up to the scrub interval of 30 days. It was not built.

**Test.** `TestMergeWithoutVerificationKeepsRowWithFourBadChunks` in `test/crash` is an expected failure.

**Closed.** This is a [limit](../fit-and-release.md#limits).
