# F1421: one outdated record of successors blocked a restore

- **Found by** a model-run test of the fix of [F1003](f1003-restore-onto-new-hosts.md).
- **Symptom.** A cohort was removed while one other node was down. With that node running again, the restore of an earlier backup failed with "needs a majority".
- **Cause.** A node counted as a member while any record listed it, however old that record was.
- **Fix.** A record that omits the node overrides those of an earlier version. A removal revokes the node's name, which raises the version.
- **Cost.** None. Records of one version that disagree still count the node as a member, so that the restore is refused.
- **Test.** `TestOnlyALaterRecordOverridesASuccessor`. The script passes.
