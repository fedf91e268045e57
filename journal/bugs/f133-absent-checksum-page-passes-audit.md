# F133: an absent checksum page passed the audit

- **Found by** a model's reading of the fix of [F15](f15-truncated-block-passes-audit.md).
- **Symptom.** A shard whose checksum page was a hole counted as healthy after its node's restart, although no build could read those 256 blocks.
- **Cause.** An audit looked only at the allocation of payloads.
- **Fix.** The same walk over the file's extents also lists the blocks without a page. The audit reads those, like holes. They stay in the list of allocated blocks, or an audit would not punch them once they are freed.
- **Cost.** None. A page that is allocated and wrong is still found only by a read or a scrub.
- **Test.** `TestAuditFindsAbsentChecksumPage` in `test/crash`.
