# F817: the progress of a split was 99% at 60% of its bytes

- **Found by** a model-run test that deleted the built rows of a held split.
- **Cause.** The progress divides the bytes sent by the minimum. Rows that were built and then freed left the minimum, and returned to it only with their volume's commit.
- **Fix.** The punch that follows moves their cost from the operation's `BuiltBlocks` to the wave's totals, in one transaction. The script then reported 59% at 58%.
- **Rejected.** An estimate from the built spans understates the progress of a sparse volume. Listing the live rows in the index would delay the scheduler. A new field needs a format level.
- **Test.** `TestMinimumOfAPausedSplitKeepsTheDeletedRowsThatItHasBuilt`.
- **Cost.** The last batch of a punch lists the live rows of a volume with a partly built conversion, as the next Build step does. Until that punch, the progress is too high.
