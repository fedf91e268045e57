# F47: each change of the root's leader restarted the repair delay

- **Found by** three model-run tests, of waves, the metadata engine and operators' procedures.
- **Symptom.** With a restart of the root's leader every 0.6 repair delays, a dead node was still only down after 5.5 of them.
- **Cause.** The start of an outage, and of an exclusion for broken links, was only in the leader's memory.
- **Fix.** The node's record holds the confirmed duration of the outage, and the next leader adds to it. An answer and a restore clear it. A leader stores it after 5 s, then whenever
  its own part has doubled, and at least every eighth of the delay. A fixed step of an eighth would lose every term of under 2 minutes.
- **Rejected.** A timestamp counts a power failure or the age of a backup, so every node that starts late would be lost at once.
- **Cost.** About 13 map versions per outage of 15 minutes. Above 64 nodes they share the versions that publish free space. A new leader lists an excluded node as up until it has found the broken link again.
- **Tests.** `TestRepairDelaySpansTerms`, `TestExclusionSpansTerms`.
