# F44: advice merged a cohort that was failing, short of a spare, or under repair

Found by a model-run test of advice on real processes. In each case `--apply-advice` went from 6+3 to 12+3.

| Condition | Cause | Fix |
|---|---|---|
| 6 of 18 disks had failed in the first month | The cohort's own rate replaces the imported one only after 30 days | A significantly higher own rate rules out a cheaper profile at any age |
| The only spare was drained, so the next repair was blocked | Every node that was up counted | A node counts only if it is not draining and has repair space |
| Three nodes had returned with old disks | Only nodes that are gone counted as a repair | The tablets report their repair backlog, as for `status` |

A profile that `convert` would refuse is now excluded too.

- **Rejected.** Using the own rate from the first day. A few days justify no stronger profile, so one early failure would have stopped a split that the imported rate demands.
- **Cost.** One failure in a small, young cohort delays its merge until it has enough disk-days. A repair anywhere delays it too.
- **Test.** `TestAdviceKeepsProtectionOfEndangeredCohort`.
