# F1586: a mistaken `journal_disk` or `metadata_disk` outlasts its deletion from the line (open)

- **Found by** a model-run review of the fix of [F1564](f1564-corrected-deploy-moves-the-metadata-role.md).
- **Symptom.** Only the mistaken run has a notice. After a restart, the storage node does not start, or the metadata server is on an empty disk.
- **Cause.** A line without the field keeps the directory of the last run, because a node that uses it would lose its journal or replicas.
- **Tried.** F1585 drops a `metadata_disk` if the cluster shows that the host still runs without it. The cluster knows only names and roles, which neither a journal's directory nor the only disk of a host without shards changes. Always dropping the directory would break the hosts that do use it.
- **Remedy.** `deploy --journal-disk=` or `--metadata-disk=`, after naming the directory in the lines of the hosts that use one.
- **Test.** The expected failure `f1586_deleted_field_keeps_its_disk.py`.
