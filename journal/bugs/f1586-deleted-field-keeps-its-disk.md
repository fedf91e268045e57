# F1586: a mistaken `journal_disk` or `metadata_disk` outlasts its deletion from the line (open)

- **Found by** a model-run review of the attempted fix of [F1564](f1564-corrected-deploy-moves-the-metadata-role.md).
- **Symptom.** Only the mistaken run has a notice. After a restart, the storage node does not start, or the metadata server is on an empty disk.
- **Cause.** A line without the field keeps the directory of the last run, because a node that uses it would lose its journal or replicas.
- **Tried.** 238556e8, which was reverted with that attempt, dropped a `metadata_disk` if the cluster showed that the host still ran without it. The cluster knows only names and roles, which neither a journal's directory nor the only disk of a host without shards changes. Always dropping the directory would break the hosts that do use it.
- **Remedy.** That of F1564.
- **Test.** The expected failure `f1586_deleted_field_keeps_its_disk.py`.
