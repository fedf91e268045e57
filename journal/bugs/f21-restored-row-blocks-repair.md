# F21: after a restore, a deleted object blocked its volume's repair

**Found by** a model-run test of restores. A restore kept a row live that had been punched on most nodes since the backup. `wait healthy` timed out, and `object damaged --unreadable` listed intact objects.

**Cause.** That of [F6](f06-undecodable-block.md). The audits found the row's holes in most shards, and the repair could not decode it.

**Fix.** That of F6. The restore must not write such a row off, because a node that has not answered may still hold it.

**Cost.** The shards with holes are rebuilt once.

**Test.** `TestRowThatMostShardsLackCostsOnlyItsObject` in `test/crash` punches a live row in the same way, without a restore.
