# F17: a lost node without a spare stopped the scrubs of its volumes

**Found by** a model-run test of scrubs. Three corruptions, each followed by `scrub --wait`, accumulated until the object was unreadable.

**Cause.** A scrub required a healthy layout.

**Fix.** If a repair is needed and impossible, the healthy shards are scrubbed, and damaged ones are rebuilt on their own nodes. The mark of such a scrub is partial.
It allows no retirement, `scrub --wait` fails after it with the reason, and a whole scrub follows once the layout is healthy.

**Cost.** One more scrub after the repair. The parity equations are not checked while a data shard is missing.

**Test.** `TestVolumeIsScrubbedWhileItsRepairIsBlocked` in `test/crash`.
