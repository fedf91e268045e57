# F560: Torn blocks passed an audit unless `journal_directory` was set

**Found by** reading the code. After a power loss, the shard files lack up to 20 s of journaled blocks. If the journal was damaged, deleted or on a failed device mounted on `journal/`,
a torn block passed the audit, and its row had one chunk less than `status` said until a read or a scrub.

**Cause.** Only `journal_directory` enabled [write intents](../flash-journal.md).

**Fix.** Every journal has them.

**Cost.** One sync of the directory per 64 MiB of a shard after its first, and an audit after a crash reads those regions.

**Test.** `TestAuditAcceptsOnlyIntactBlocksWhateverJournalReturns` no longer declares the journal's device.
