# F741 (L9), F751: commands selected other nodes than the operator meant

- **Found by** model-run tests of an omitted `node confirm`, and of retiring the old disks of one rack.
- **Symptom.** `maintenance start --rack r0` called the rack safe to stop, although a further node reported that rack, and reads then failed (F741).
  `node drain --rack r0 --cohort old` and `node remove` took all of both: 21 nodes instead of 3 (F751).
- **Cause.** `Map.SelectNodes` compared only the recorded rack, and returned the union of all entries.
- **Fix.** A rack also selects the nodes whose files have it, for every command: a rack is drained or stopped in order to switch it off. A node must match each kind of entry.
  An entry that then selects no node is an error, so a script that relied on the union, such as `--host a --host b --rack r2` for a maintenance, fails instead of checking fewer nodes.
- **Cost.** Such a script needs two commands, or the nodes' names.
- **Remainder of L9.** Data was still placed for the recorded rack until the confirmation. See [L9](l09-unconfirmed-rack.md).
- **Tests.** `TestRackSelectsANodeWhoseMoveIntoItIsUnconfirmed`, `TestSelectionNeedsAMatchOfEachKind`. Scripts: `maintenance_of_a_rack_ignores_unconfirmed_nodes.py`, `host_with_cohort_selects_both.py`.
