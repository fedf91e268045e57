# F1182, F1184: a renamed rack was recorded under both names, and went down

- **Found by** a model-run test of the fixes of [L9](l09-unconfirmed-rack.md) and [L10](l10-machine-with-two-addresses.md).
- **Symptom.** After all racks were renamed, each `node confirm NAME` marked the rest of its rack down, and after five PUTs got 503 (F1182). A new host in a renamed, unconfirmed rack did the same (F1184, found by reading the code). Regressions of L9's fix.
- **Cause.** Both recorded one real rack as two. The conflict was right, since a stripe could then have had 6 chunks there.
- **Fix.** Neither creates that state. The confirmation of a storage node's new rack includes all nodes with the same recorded and configured rack, and prints each. It is refused if that would confirm the cohort of an unselected node.
  A new storage node inherits the recorded rack, as a replaced disk does, and is confirmed with the others.
- **Rejected.** Refusing the confirmation of one node breaks the command that `status` advises.
- **Cost.** A later confirmation of another node of that rack fails, because it has nothing to confirm. A node that first starts with the new name after the confirmation still has a conflict until its own.
- **Tests.** `TestConfirmationIncludesTheWholeRenamedRack`, `TestNewHostJoinsARenamedRackUnderItsRecordedName`. Script: `confirming_renamed_racks_by_node_refuses_writes.py`.
- **Later.** The fix of [F1185](f1185-renamed-racks-and-reboots.md) has replaced the inheritance and its test.
