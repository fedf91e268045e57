# F1262: an unchanged `deploy` changed the ports of all seeds

- **Found by** a model-run test of `deploy`, `f1262_repeated_deploy_changes_the_seeds.py`.
- **How it showed.** Hosts retired a data disk, and later moved their `metadata_disk`. The next run wrote port 7101 instead of 7102 into every file, so all commands failed.
- **Cause.** [F774](f774-seeds-after-a-role-move.md)'s fix sought the role's port only up to the highest index of this run and the last. The index from which the port came had left both.
- **Fix.** The port is kept if the host has ever had that index. `generated.json` already kept the names of former nodes, and now also gets those that only a node's file has.
- **Rejected.** Keeping any port above `--port` would ignore a lowered `--port`. Comparing with `flags.json` fails if a run ends before it saves its flags.
- **Test.** `TestSeedsOutlastTheIndexThatTheirPortCameFrom`.
- **Cost.** None. Deleting `generated.json` after such a move still changes the port.
