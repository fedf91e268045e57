# F814, F1314, F1316: a repeated `deploy` dropped edits, and left files or nodes outdated

- **Found by** a model-run test of input files (`deploy_drops_edited_list.py`), and a model-run review (F1314, F1316).
- **Symptom.** F814: an edited `trusted_proxies` vanished, and so did edits of `admin.yaml`. F1314: `administrators/*.yaml` kept their seeds, until none of them existed. F1316: a new disk lowers the `link_bandwidth` of its host's other nodes, but nothing told the operator to restart them, so the caps referred to more than the link: 1.5 times with a second disk.
- **Cause.** Only scalar keys of nodes' files were merged, and only changed roles were known to need a restart.
- **Fix.** The list is merged like a scalar. Administrators' files get the new seeds, and keep their other keys. `deploy` names the nodes whose part of the link has changed.
- **Cost.** F1316 rests on the operator's restart: a node reads its part only at its start. One value per host would change the meaning of a released key.
- **Test.** `TestRepeatedRunKeepsEdits`, `TestAdministratorsGetTheNewSeedsAndKeepTheirOtherKeys`, `TestNewDiskNamesTheNodesWhosePartOfTheLinkChanges`.
