# F808: `usage` did not say that a restore had discarded traffic

- **Found by** a model-run test of restores: `restore_silently_drops_billed_traffic.py`.
- **Symptom.** An invoice lacked all requests since the backup, without a warning.
- **Cause.** The activity is restored with the root. `metadata restore` has since named that loss, but whoever writes the invoice weeks later does not see its output.
- **Fix.** The configuration lists the period of each restore (level 5). `usage` warns of those that overlap its own, and its JSON has them as `rollbacks`.
- **Rejected.** Recovering the traffic: only the access logs have it, which are optional and rotated.
- **Cost.** Below level 5 only the start of the latest period is known, so every later report has the warning.
- **Test.** `TestRollbacksOfAPeriod`, `TestRestoreGivesNoAccessBack`.
