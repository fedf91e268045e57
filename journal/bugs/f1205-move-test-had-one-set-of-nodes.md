# F1205: a test's move had the same source and destination nodes (a fault of the test)

- **Found by** `.ci/run`: `TestDestinationOfAMoveDefendsItsRowsAfterAPowerLoss` failed its precondition that the first node of the destination holds no old copy. It failed in 4 of 4 further runs.
- **Cause.** Staging and packed volumes both start at ring index 0. The test skipped the first staging index with a volume of one byte, which a collection closed. Since d0caf62a the index of such a sparse volume is reused, so both volumes had index 0 and the same 15 nodes.
  Without the reuse they shared no node and the test passed. That a collection without compaction reused the index is F1200.
- **Fix.** The test writes one full row first. Its general volume stays open and takes index 0 of the sequence that packed volumes share. The assertions are unchanged.
- **Test.** It passed in 20 of 20 runs, each with no node shared. With `announceMoves` disabled, which undoes the fix of F211, it failed in 5 of 5 runs at its last assertion.
- **Cost.** None.
