# F295: a resumed server expires versions early

- **Found by** a model-run test of the clients, which gave each process its own clocks.
- **Symptom.** A metadata server resumed from a suspension of 5 days and won an election before it had read the other clocks. Its lifecycle pass stored the stale time in delete markers and as the time at which versions became noncurrent. The next pass removed those versions 3 days early.
- **Cause.** The pass read the clock outside its transaction, so nothing confirmed that time.
- **Fix.** A transaction with due records requires a confirmed time, and decides on each record again with it. The other background work stores either the transaction's time, or a time whose lag only causes an earlier scrub or a later collection.
- **Cost.** One round of clock reads for each page with due records.
- **Test.** `TestLifecycleStoresNoTimeOfASuspendedClock`.
