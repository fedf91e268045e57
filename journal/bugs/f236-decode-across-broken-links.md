# F236: a broken link of one node kept blocks undecodable

- **Found by** a model's reading of the fix of [K20](k20-builds-across-broken-links.md), and shown by a test.
- **Symptom.** A block had enough chunks again, and the root could not exclude an end of a broken link of the Decode step's first target.
  If that link led to a needed source, or the row had lost its checksums, the step failed in every attempt, and the block had no redundancy. If it led to another target, the block was decoded after about a minute.
- **Cause.** The first target was always the builder.
- **Fix.** The step first probes that node's links. If one is broken, the node of the volume that reaches the most targets, and then the most sources, builds.
- **Rejected without a trial.** Probing only after a failure. Each successful step clears it, so every 256 blocks would wait for one again.
- **Cost.** An echo of 16 KiB for each shard and builder in a Decode step, and one for each pair of shards beside a broken link. As in a build, one node must reach all targets and enough sources.
- **Test.** `TestBlockIsDecodedAlthoughItsFirstTargetHasABrokenLink` in `test/crash`. Without the fix two cases failed, and `to a target` took 70 s instead of 8.
