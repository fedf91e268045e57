# F129: a partial scrub omitted a restarted node

- **Found by** a model-run test of the fixes of waves and repair.
- **Symptom.** While a repair was blocked, a node that missed a scrub was not scrubbed at its return, so its corruption stayed.
- **Cause.** `decideScrub` repeated a partial scrub only once all shards were healthy.
- **Fix.** A partial scrub records the shards that it has verified in every batch. It is repeated as soon as any other shard is healthy. An older record has no such list, and is scrubbed once more.
- **Rejected.** Waiting for the node: one in maintenance never becomes lost, and would stop all scrubs of the volume.
- **Cost.** The repetition reads all healthy shards, not only the omitted one.
- **Test.** `TestShardThatAPartialScrubHasOmittedIsScrubbedAtItsReturn` in `statemachine`.
