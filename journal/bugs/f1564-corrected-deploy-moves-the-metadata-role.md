# F1564, F1566, F1585: a corrected `deploy` did not undo a mistaken one

- **Found by** a model-run test of the operator's tools (F1564, F1566), and a model-run review of the fix (F1585).
- **Symptom.** F1564: `--disks a,b`, then `b`, then `a,b` left every metadata role on the empty disk `b`, without a notice. After a restart of all hosts no tablet had a leader. `c` and then `a,b,c` also shifted all names.
  F1566: `--port 7101` and then `7100` left the seeds on 7101. A second move of `metadata_disk` changed the port of an unrelated node.
  F1585: the same outage followed a mistaken `roles=storage` or `metadata_disk` that was deleted from the lines again.
- **Cause.** The files of the last run were the only memory of a host, whether or not any server had run with them. The offset of a port was guessed from the new `--port`.
- **Fix.** `layouts.json` records each host's `--port`, and the last 4 layouts that runs have replaced, with their edits. A host that returns to earlier disks is planned from that layout. Each node keeps the offset of its port. Every change of the metadata role's directory has a notice.
- **A mistake or a replacement.** The same three runs are right when disk `a` is retired, and a new one is later mounted there. The role must then stay on `b`. So `deploy` asks the cluster for its nodes' names and roles, and keeps the newer layout if a node runs with it, or the returning nodes have been removed. Without an answer it undoes the run, and says so. It renames a remaining disk only if the cluster shows that the former layout is running.
- **Rejected.** Always undoing: the replacement above would move the role to empty disks. Refusing: it leaves the operator without a way back to the first files.
- **Tests.** `TestOriginalArgumentsUndoAMistakenRun` and the others in `layouts_test.go`, `TestRolesReturnToAnOmittedDiskUnlessTheyRunOnAnother`. `TestSeedsOutlastTheIndexThatTheirPortCameFrom` expected that a new `--port` resets the role's offset, which is F1566, and now expects the kept one.
- **Cost.** A file, and one call to the cluster, of up to 10 s, in some runs after a change of disks or roles. A host that got a role from the mistaken run keeps it, which takes no replica away. A new disk at the path of a replaced one gets its edits, with a notice, unless the cluster shows the removal. [F1586](f1586-deleted-field-keeps-its-disk.md) remains.
