# F239: intact parts of a damaged packed row got `InvalidPart`

- **Found by** a model-run test of the fix of [F212](f212-invalid-part-after-nodes-return.md).
- **Symptom.** Four chunks of a packed row were corrupt. Until the row had been moved, ListParts omitted the 27 of its 30 parts that had no byte in them, and their completions got `InvalidPart`. Later those succeeded.
- **Cause.** A part counted as lost if it touched an undecodable block in any slot. A packed part needs only its own chunks.
- **Fix.** Before that final answer, the tablet's leader reads the packed extent, as `object damaged` does. A readable part is accepted. A read without a verdict within 2 s gives 503.
- **Rejected without a trial.** The mover's results as evidence. A new leader lacks them, and no move runs in a full cluster, so a lost part could get 503 without end.
- **Cost.** One read for each such extent in ListParts and in a completion.
- **Limit.** If a `gc` moves the extent and punches its old copy between the request's snapshot and that read, the part still counts as lost in that request. That has not been observed.
- **Test.** `TestOnlyUnreadablePartsOfADamagedPackedRowAreLost` in `test/crash`, which failed without the fix.
