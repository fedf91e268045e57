# F129: partial scrub omits restarted node (open)

- **Found by** a model-run test of the fixes of waves and repair.
- **Symptom.** While a repair is blocked, a node that missed a scrub is not scrubbed at its return, so its corruption stays.
- **Cause.** `decideScrub` repeats a partial scrub only once all shards are healthy.
- **Not attempted yet.**
- **Test.** `test/reproductions/partial_scrub_omits_restarted_node.py`, expected to fail.
