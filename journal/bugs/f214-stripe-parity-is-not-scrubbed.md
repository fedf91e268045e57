# F214: the parity beside a blocked stripe was not scrubbed

- **Found by** a model's reading of the fix of [F187](f187-other-stripe-is-not-repaired.md).
- **Symptom.** While one stripe was undecodable, a corrupt block in the rebuilt parity of the other stripe outlasted a scrub. That stripe had one parity less than the record showed.
- **Cause.** That parity is a retiring shard, and a scrub read only the current layout.
- **Fix.** A scrub reads it too, like the pending shards of [F179](f179-scrub-skips-pending-parity.md). The repair builds a damaged one again.
- **Cost.** Those reads.
- **Test.** `TestParityBesideABlockedStripeIsScrubbed`, which failed before.
