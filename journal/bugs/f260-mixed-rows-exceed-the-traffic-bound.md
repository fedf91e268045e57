# F260: a conversion of rows with different used slot counts exceeds the traffic bound

- **Found by** a model-run test of promise V3, in which two `separate` splits exceeded the bound by 0.1 to 0.8%. Their workload was not kept.
- **Symptom.** On real processes with `--staging-chunk-size 64KiB`, a `separate` split of 120 unpacked objects with 7 to 12 used slots read 1.24 and sent 1.25 times the minimum.
  In the Go test, 12+3 to 4+3 or 3+3, 6+3 to 3+2 and 3+2 to 12+3 exceeded the bound too, and so did 6+3 to 3+2 in the `nested` basis. The parity was correct.
- **Cause.** `groupRows` gave all rows of a batch whose targets store the same shards the plan of the widest rows. That plan is valid for the others, but not always their cheapest.
  A `separate` split can read either half of a full row, and takes the first. A row with 7 used slots then costs 6 data chunks, where its own plan reads the only one of the second half.
- **Fix.** Rows join a group only if its plan, without the chunks that they do not store, reads and sends no more than their own plan on that builder.
  The workload above now reads 1.04 and sends 1.01 times the minimum. Preferring the second half in the planner would not cover profiles such as 6+3 to 4+3, whose segments differ in length.
- **Cost.** A batch with such rows has more groups, and so more disk operations where their used slot counts alternate. That also applies to a repair whose narrow rows have a cheaper plan.
  The builder plans each used slot count of a batch once more. Neither was timed.
- **Test.** `TestConversionOfMixedUsedSlotCountsIsWithinStatedBound` failed in both bases without the fix.
