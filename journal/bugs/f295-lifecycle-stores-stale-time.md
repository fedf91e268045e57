# F295: a resumed server expires versions early

- **Found by** a model-run test of the clients, which gave each process its own clocks.
- **Symptom.** A metadata server resumed from a suspension of 5 days and won an election before it had read the other clocks. Its lifecycle pass stored the stale time in delete markers and as the time at which versions became noncurrent. The next pass removed those versions 3 days early.
- **Cause.** The pass read the clock outside its transaction, so nothing confirmed that time.
- **Fix.** A transaction with due records requires a confirmed time, and decides on each record again with it. A requested collection had the same mistake; see [F306](f306-resumed-server-finishes-gc-early.md).
- **Cost.** One round of clock reads for each page with due records.
- **Test.** `TestLifecycleStoresNoTimeOfASuspendedClock`.
