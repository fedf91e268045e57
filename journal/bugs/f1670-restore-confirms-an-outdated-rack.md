# F1670, F1691, F1692: a restore discarded a confirmed rack

- **Found by** a model-run test of unconfirmed racks.
- **Symptom.** After a backup, a node moved from r0 to r1, which was confirmed. Its file then named r0 again by mistake. After the restore it was up in r0 without a warning, and the loss of r1 made new objects unreadable. A cohort was reverted in the same way.
- **Cause.** `SetInfo` ignored the labels that the node had stored as confirmed if its file agreed with the backup.
- **First fix (c8db0d97).** The stored labels always counted. A model-run test of it found two regressions, which needed only a node that was down from its confirmation until after the restore, or an old disk. F1691: below level 5 it returned to its former rack, and the loss of the real one made objects unreadable. F1692: it returned to its former cohort, whose policy split all data.
- **Fix.** If file and backup agree, only the stored rack counts, and only at level 5. There it gives a storage node a rack conflict, which is safe whichever is outdated. [F1700 and F1703](f1700-outdated-labels-in-a-restore.md) are the exceptions.
- **Open.** A cohort, and below level 5 a rack, are still discarded, as in 275d141b. Comparing the version of the node's stored labels with the backup's could tell the cases apart; that was not tried.
- **Cost.** A node whose disk is older than a confirmation in the backup can count as down until `node confirm` is repeated.
- **Tests.** `TestRestoreKeepsConfirmedLabelsWhateverTheFileNames` and `TestStoredLabelsThatMayBeOutdatedCauseOnlyARackConflict`. The scripts of F1670, F1691 and F1692 pass. `TestRestoreKeepsANewerConfirmationAgainstAnOutdatedFile` is an expected failure.
