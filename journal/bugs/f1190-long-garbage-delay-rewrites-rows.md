# F1190: under a long garbage delay, each deletion rewrote its packed row

- **Found by** a model-run test of the fix of [F831](f831-deleted-bytes-beyond-30-days.md), `maximum_garbage_delay_rewrites_a_row_per_deletion.py`. No release has it.
- **Symptom.** At `--garbage-delay 336h`, each deletion from a packed row rewrote the row, and each old copy stayed for 14 days. A cluster with a longer delay, which the fourth release accepts, could change no other setting.
- **Cause.** A dirty row waited for 28 days less twice the delay, which is 0 at 14 days. The fix kept the 30 days at any cost, and refused the delays for which it could not.
- **Fix.** A dirty row waits for at least 14 days, and the limit on the delay is gone. Guarantee 7 keeps its 30 days up to a delay of 7 days, and is twice the delay plus 16 days above that.
- **Rejected.**
  - Counting the delay once, by freeing old copies sooner. The delay protects their readers too, and the garbage queue is ordered by time, so each pass would scan all garbage that is not yet due.
  - A shorter minimum, such as 2 days. It keeps the 30 days up to a delay of 13, with up to 7 old copies of a row.
- **Tests.** `TestLongGarbageDelayIsValidAndBatchesDeletionsForFourteenDays`. The maintenance test of F831 relied on the age of 0, and now steps the clocks by 29 days.
- **Cost.** With a delay of 7 to 14 days, deleted bytes can stay for up to 44 days, against 56 in the fourth release. Rows are rewritten at most twice as often as there.
