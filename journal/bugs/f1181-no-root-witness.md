# F1181: a cold start hung after all nodes had a rack conflict

- **Found by** a model-run test of the fixes of [L9](l09-unconfirmed-rack.md) and [L10](l10-machine-with-two-addresses.md).
- **Symptom.** Wrong files gave all 18 combined nodes a rack conflict for the repair delay. After the correction and a restart of all, the root never got a leader. A regression of L9's fix.
- **Cause.** The root's witnesses omit lost nodes. That fix lets running nodes be lost, so no witness remained, and no majority of them could answer.
- **Fix.** A node that is lost only for a rack conflict stays a witness. It answers the probes that carry the root's record. The protection records use the same predicate, `IsExpectedToAnswer`.
- **Cost.** None.
- **Tests.** `TestNodesThatAreLostForARackConflictStayRootWitnesses`. Script: `cold_start_hangs_after_all_nodes_had_a_rack_conflict.py`.
