# F177: old parity held the space that a reversal needed

- **Found by** a model-run test of waves.
- **Symptom.** On a nearly full cluster, a maintenance held the old parity of a merge, and a scrub ran. The reversal then stayed blocked for lack of space. Displaced shards blocked a relocation in the same way.
- **Cause.** A retiring shard that had missed a scrub was neither reinstated nor dropped, so its replacement needed the same space again.
- **Fix.** A conversion or relocation that can begin only with such shards reinstates them, and clears the volume's scrub mark. A whole scrub then precedes the retirement.
  Dropping them first was not chosen, because they may decode losses that the current layout cannot.
- **Cost.** One scrub of each such volume.
- **Tests.** `TestReversalWithoutSpaceScrubsAndReinstatesItsOldParity` and `TestRelocationWithoutSpaceScrubsAndReinstatesDisplacedShards`, which failed before.
