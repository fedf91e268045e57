# F1700 to F1703: a restore trusts outdated stored labels (open)

- **Found by** a model-run test of the second fix of [F1670](f1670-restore-confirms-an-outdated-rack.md). In each case a node's stored labels are older than a confirmation in the backup.

| ID | Symptom | Cause | Before that fix |
|---|---|---|---|
| F1700 | Two of a rack's three nodes returned to their former rack, and all writes were 3+3 | That counts as a renaming, not as a conflict | Passes |
| F1701 | The cohort was reverted and all data split, if the file's rack differed from the record, even in case only | The stored labels win whenever the file differs from the backup | Fails |
| F1702 | A host's snapshot included its old file. It was in its former rack without a warning, and the loss of its real one made objects unreadable | The same | Fails |
| F1703 | Two of 9 metadata servers returned to their former rack. Their real one had 5 voters, and `status` was degraded | A metadata server has no rack conflict | Passes |

- **Open.** No fix was tried. The node does not say whether its labels are newer than the backup, so every rule guesses. Comparing the version of its protection record with the backup's could remove the guess, and with it the rest of F1670.
- F1670's fix stays: that bug lost data without a warning, whereas `status` reports F1700 and F1703.
- **Tests.** `test/openbugs/testdata/restore/f170*.py`, expected failures.
