# F246: deletions do not end a shortage if the tables exceed the free space

**Found by** a model-run test of promise M12. PUTs filled 8 metadata disks of 256 MiB until 507. After a quarter of the objects had been deleted,
PUTs still got 507 after 270 s, with 62 MiB of tables, 23 MiB live and 56 MiB free.

**Cause.** A host that was low compacted only if all of its tables, garbage included, were smaller than the free space. A larger database was assumed to see enough
deletions for Pebble's own compactions, but tombstones stay in the memtable until 16 MiB have been written.

**Fix.** Comparing the free space with the live bytes would not cover a database whose live bytes exceed it, which is the usual case on a dedicated disk.
- A database that exceeds the free space is compacted in key ranges of a quarter of that space. This also applies to the rule of 4 times the live size.
- Pebble extends a range to the tables that overlap it, and open snapshots retain garbage, so the output has no bound in advance.
  During these steps, a compaction fails once less than 8 MiB is free, or a quarter of the initial free space if that is less. After 3 such failures, a shortage causes another attempt only with new garbage.
- A shortage starts the steps only if the flush and the compaction of level 0 are estimated to fit, with that margin.

The first version required space only for the flush. In a test, the flushes then made Pebble compact level 0 by itself between two attempts, without the margin, which filled the disk.
A margin for all compactions was rejected: one that just fits, and frees space, would fail forever.

**Tests.** `TestDeletionEndsAShortageIfTheTablesExceedTheFreeSpace` and `TestDeletionEndsAShortageIfTheLiveBytesExceedTheFreeSpace` failed without the fix.
`TestCompactionThatDoesNotFitIsAbortedBeforeTheDiskIsFull` fails without the margin. `TestAbortedCompactionsAreLimitedUntilThereIsNewGarbage` and
`TestCompactionSpaceCoversTheCompactionOfLevel0` cover the other two rules. In the original script, PUTs resume 2 minutes after the deletions, when the log entries expire.

**Cost.** A host that is low can now rewrite a database of any size after 1 MiB of garbage, and does so repeatedly while it receives writes.
The pause remains 10 times the duration, up to 10 minutes. This was not measured above 315 MiB of tables.

**Limits.** With less free space than the estimate, which is from 24 MiB to about 80 MiB plus level 0, a larger database still waits for more deletions or more space.
`TestDeletedBytesAreReclaimedWithLittleFreeSpace` is expected to fail: with 32 MiB of tables and 22 MiB free, 8 MiB of deletions stay, although a compaction in steps fits.
Pebble's own compactions outside the steps have no margin. They and the rule of 4 times the live size retry without a limit, as before.

**Closed.** The estimate is gone: see [full metadata servers](../full-metadata-servers.md).
