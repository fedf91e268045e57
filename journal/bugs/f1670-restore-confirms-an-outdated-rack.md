# F1670: a restore discarded a confirmed rack

- **Found by** a model-run test of unconfirmed racks.
- **Symptom.** After a backup, a node moved from r0 to r1, which was confirmed. Its file then named r0 again by mistake. After the restore it was up in r0 without a warning, and the loss of r1 made new objects unreadable. A cohort was reverted in the same way.
- **Cause.** `SetInfo` ignored the labels that the node had stored as confirmed if its file agreed with the backup.
- **Fix.** At the first contact after a restore, the stored labels always count. A file that differs from them is unconfirmed, as before the restore.
- **Cost.** A node whose disk is older than a confirmation in the backup gets its former rack and cohort until `node confirm` is repeated. `status` warns of it. Meanwhile it can have a rack conflict, or the former cohort's policy. `node confirm` waits for the node to store the labels, so that needs an old disk or a node that has been down since.
- **Test.** `TestRestoreKeepsConfirmedLabelsWhateverTheFileNames`, for racks and cohorts. The script passes.
