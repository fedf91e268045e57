# F220: a restore ended the host tolerance of new writes after a node had moved

- **Found by** a model-run test of the fix of [F206](f206-host-change-ends-host-tolerance.md).
- **Symptom.** One rack has 5 hosts of 3 nodes, at 12+3. After a backup, the move of a node to another of them and a restore, the policy was 12+3 again. The loss of that host took every later object.
- **Cause.** The restore took the policies of the backup and the current addresses, without `NarrowPolicies`.
- **Fix.** It narrows the policies against the map of the backup. It registers all reached nodes in one edit, so new addresses for all hosts pass through no intermediate map, and most of F206's exceptions are unnecessary.
  One remains: an unreached node does not count if only nodes of other hosts answer at its host's address, as after a permutation of the addresses.
  A restore cannot refuse a node, so a cohort whose wave has an affected target leaves that wave. Its pause stays, and with it the old parity.
- **Cost.** Writes take the space of the narrower profile until the next `convert`, and such a wave must be started again. A backup that was taken while one host had two addresses can cause a narrowing that is not needed.
- **Tests.** `TestWritesAfterARestoreSurviveTheHostToWhichANodeHasMoved`, `TestRestoreKeepsTheHostToleranceOfWritesAfterAChangeOfHost` and `TestRestoreCancelsOnlyAWaveThatAChangeOfHostMakesIntolerant` failed before.
  `TestRestoreAfterNewAddressesOfAllHostsKeepsThePolicy` covers the exception.

## Other changes after a backup

This is from reading the code.

| Change | After the restore |
|---|---|
| A new cohort | It is narrowed ([F213](f213-restore-skips-narrowing.md)) |
| A new node in a cohort | It cannot lower the required domain. A tolerance that only later nodes gave, and a move then ended, is kept in the cases that F206 names |
| A move of a node that the restore does not reach | F206's rules apply when it registers |
| A lost storage role | The node still counts, by `HasLostStorageRole` |
| A drain or removal | The node counts again, so the required domain is that of the backup. Repeating either is checked as before |
| A confirmed rack or cohort | It is unconfirmed again ([F229](f229-restore-undoes-confirmation.md)) |
