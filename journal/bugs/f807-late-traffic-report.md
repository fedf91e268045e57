# F807: a late report billed traffic twice

**Found by** a model-run test of late calls, `late_report_bills_traffic_twice.py`.

**Symptom.** An abandoned attempt of a report arrived after its gateway had restarted, and was added again.

**Cause.** The root remembered one process and sequence number per gateway, and accepted every report of another process. The report had no deadline.

**Fix.** A report commits under its request ID, and so has a deadline. When another process reports, the root keeps the last number of the former one for an hour. A process that has exited makes no new attempt, so that record outlives all its copies.

**Rejected.** The deadline alone: a restart takes less than 10 s. Ordering processes by their start time: a wrong clock would drop all later reports.

**Tests.** `TestLateReportOfAFormerProcessCountsOnce`, `TestReportsOfFormerProcessesExpire`.

**Cost.** One small record per recent restart of a gateway, under a key that the previous release never reads.
