# F157: a time in the future kept deleted bytes in packed rows

- **Found by** a model's reading of the code, and shown by a unit test.
- **Symptom.** A packed row that lost a member while the cluster time was a year ahead stayed queued for that date. `gc` and the 28-day rule select only earlier rows.
- **Cause.** `CorrectFutureTimes` covered garbage, pins and leases, but not `DirtySince` and `PartialSince`.
- **Fix.** It brings those to the present too.
- **Cost.** Two more reads per tablet every 30 s.
- **Test.** `TestTimesOfAClockThatWasAheadPostponeNoRewrite`, which failed before.
