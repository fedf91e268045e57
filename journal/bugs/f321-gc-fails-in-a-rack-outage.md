# F321: `gc` failed during a rack outage beside a wider cohort

- **Found by** a model-run test of the fix of [F320](f320-gc-in-a-host-outage-ends-host-tolerance.md), which caused it.
- **Symptom.** 3 hosts were in 2 racks, with cohorts at 6+3 and 12+3, and the rack with one host stayed down. The first `gc` copied objects to 3+3. Each later one failed until the host returned, and deleted bytes stayed.
- **Cause.** The permanent nodes allow 3+3 to survive a rack, so that copy counted as having lost a tolerance that its policy never gave. Its move then required both racks.
- **Fix.** The comparison uses the lesser of the domains of the volume's profile and of its policy.
- **Cost.** None beyond that of F320.
- **Test.** `TestMoveOfAnOutageCopyNeedsOnlyTheToleranceOfItsPolicy` failed before.
