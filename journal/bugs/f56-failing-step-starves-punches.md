# F56: a failing repair stopped all punches in its volume

**Found by** a model-run test of collections. `gc --wait` never ended, and 28 of 99 deleted objects stayed on running nodes.

**Cause.** The state machine returned the first rule that has a step, even if that step always failed.

**Fix.** A failed action comes last for a short time after its backoff. Keeping it last until it succeeds was rejected: one transient failure of an audit would delay it by a whole build.
After 30 seconds of failures on storage nodes the volume counts as blocked, and `gc --wait` fails with the node's name.

**Cost.** `scrub --wait`, `convert --wait` and `node drain --wait` also fail once all remaining volumes have failed for 30 seconds. The work goes on.

**Test.** `TestFreedRowsArePunchedWhileARepairKeepsFailing` and `TestCollectionFailsIfANodeKeepsRefusingPunches` in `test/crash`.
