# F122: a paused second conversion stopped a drain

- **Found by** a model-run test of F55's fix.
- **Symptom.** A merge still had its old parity when a conversion to 4+3 began and was paused. The drain of a parity node timed out.
- **Cause.** `decideRetire` kept retiring parity that the policy needs again, also on a draining node, and no rule moved it.
- **Fix and cost.** Those of [F131](f131-lost-node-finishes-paused-merge.md): the drain moves that parity, and a reversal reinstates it on its new node.
- **Test.** `TestDrainMovesOldParityThatAPausedWaveNeedsAgain`, which failed before.
