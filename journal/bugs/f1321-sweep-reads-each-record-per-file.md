# F1321: a sweep read a volume's record twice for each file

- **Found by** a model-run review of the sweep's cost on many nodes.
- **Cause.** The searches for orphans and for stray copies each had a view of their own, and decoded the record for every file.
- **Fix.** One view groups the files by volume. That halves the confirmed reads of a query, and reads a record once instead of up to 30 times.
- **Test.** `TestQueryReadsEachVolumeRecordOnce`. The gain in time was not measured.
- **Cost.** None.

**Without the fix.** The test fails if the record is read again for each file.
