# F823: the dashboard showed 0 B for a customer whose tablets were silent

- **Found by** a model that watched the dashboard in a browser, with 11 of 18 metadata servers paused.
- **Cause.** A new leader of the root has no earlier counters, so it counts a silent tablet as empty and reports a gap. `pollUsage` replaced the complete report with that one, and kept it for up to 25 s after the recovery.
- **Fix.** A gap counts as a failed poll. The page keeps the last complete report with the reason, and always shows its age, which also covers a poll that hangs. Without such a report the usage is unknown. The metrics are withdrawn, as before.
- **Rejected.** Showing a report whose gap has only old figures: the reply does not tell old from missing, and a new field needs a format level.
- **Test.** `TestDashboardKeepsTheLastCompleteUsage`. Like those of F824 to F826, it runs the monitor in virtual time, and serves its snapshots to the real page in Chromium.
- **Cost.** While one tablet is silent, all figures on the page stand still, also today's requests. `usage --partial` has the newer ones.
