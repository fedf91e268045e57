# F280: the replacement of a dead host merges the copy that kept the tolerance of an undone split (open)

- **Found by** a model-run test of the fix of [F266](f266-outage-merges-kept-copy.md).
- **Symptom.** On 3 hosts at 12+3: a backup, a split, a restore, the release, a delete and `gc`. A host then died and was removed with `node remove --dead` before its replacement joined.
  The copy at 6+3 was merged, and up to 35 of 50 objects were then unreadable without one host.
- **Cause.** `getRestoredDomain` takes the tolerance from the permanent nodes. After the removal they are on 2 hosts, where 6+3 has no host tolerance that a merge could lose.
- **Fix.** None was tried.
- **Test.** `TestDestinationRegainsHostToleranceAfterAHostReplacement` is an expected failure. Its control, without the removal, passes.
