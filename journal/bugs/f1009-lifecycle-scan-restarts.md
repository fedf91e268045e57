# F1009: repeated configuration changes kept lifecycle rules from the last keys

- **Found by** a model-run test of the S3 API, `reapplied_lifecycle_rules_restart_the_scan.py`.
- **How it showed.** While a client sent the same rules more often than a scan took, a due key at the end of the bucket never expired.
- **Causes.** A rule without an ID got a random one, so the same rules counted as a change. Every change reset the cursor to the first key. And every change of the marker, such as a batch of a transfer, discarded up to 64 scanned pages that were not committed yet.
- **Fix.** Generated IDs follow from the rules. A change keeps the cursor and sets `NeedsNextPass`, as an incoming transfer does. A pass whose marker has changed commits its progress with that flag. One run makes at most two passes over a bucket, and then turns to the next.
- **Options.** A reset only for different rules would still starve a bucket whose rules carry a new date each time.
- **Tests.** `TestGeneratedRuleIDsAreRepeatable`, `TestLifecycleReachesTheLastKeyDespiteChanges`.
- **Cost.** After a change during a scan, the rest of that scan precedes a whole one. A transfer out of a tablet during a scan can cause a second one. No format has changed.
