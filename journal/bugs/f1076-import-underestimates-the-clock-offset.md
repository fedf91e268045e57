# F1076: an import underestimated the offset of the source's clock

- **Found by** a model-run test of the fix of [F785](f785-import-replaces-client-write.md): `import_hides_newer_write_with_small_clock_offset.py`.
- **Symptom.** An import hid a client's version behind an older one, and exited with 0. The source's clock was 0.5 s ahead, or the source had throttled a read of its settings.
- **Cause.** The offset was the difference of two truncated `Date` headers, and omitted the time of the requests between them.
- **Fix.** Each `Date` is kept with the local times of its request and response, and the plan subtracts the largest offset that is consistent with them.
- **Rejected.** A constant margin, which a slow request exceeds.
- **Cost.** With equal clocks, a version must be 2 to 4 s later than a latest one that the source lacks, instead of 1 s. Otherwise its key is reported.
- **Limit.** A source that sends no `Date` is taken to have the command's clock.
- **Tests.** `TestClockOffsetIsNeverUnderestimated`, `TestImportKeepsClientWrites`.
- **Superseded** by [F1241](f1241-import-trusts-the-source-date.md), which removed the comparison and its first test.
