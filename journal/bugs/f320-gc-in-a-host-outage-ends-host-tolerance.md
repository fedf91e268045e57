# F320: compaction during a host outage ended the host tolerance

- **Found by** a model-run test of the fix of F309. The bug is older than that fix.
- **Symptom.** On 3 hosts, one cohort was at 6+3 and another at 12+3. A host stayed down beyond the repair delay, and `gc` ran meanwhile. After its return the copies stayed at 12+3, and 30 to 36 of 52 objects were unreadable without one host.
- **Cause.** The repair put the source on two hosts. Its layout then had no tolerance for the copy to keep, so the other cohort's policy applied.
- **Fix.** If a source tolerates less than its profile would on the permanent nodes, and another cohort's policy tolerates less too, the copy is no wider than the source and is not merged, as in F280. Nothing changes if every policy is rack tolerant.
- **Cost.** Such copies stay narrow, down to 3+3, until the next `convert` of their cohort.
- **Test.** `TestMoveKeepsTheProfileOfASourceBesideALessTolerantCohortInAnOutage` failed before.
