# F122: a paused second conversion stops a drain (open)

- **Found by** a model-run test of F55's fix.
- **Symptom.** A merge still had its old parity when a conversion to 4+3 began and was paused. The drain of a parity node timed out.
- **Cause.** `decideRetire` keeps retiring parity that the policy needs again, also on a draining node.
- **Not attempted yet.** Deleting that parity would lower the tolerance, so the drain would have to move retiring shards.
- **Test.** `test/reproductions/paused_reversal_stops_drain.py`, expected to fail.
