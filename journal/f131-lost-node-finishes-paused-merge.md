# F131: lost node finishes paused merge (open)

- **Found by** a model-run test of the fixes of waves and repair.
- **Symptom.** A lost node makes a paused merge delete its old parity.
- **Cause.** `isRetirementPaused` exempts volumes with a retiring shard on a lost node.
- **Not attempted yet.**
- **Test.** `test/reproductions/lost_node_finishes_paused_merge.py`, expected to fail.
