# F127: unread shards of a returned rack replaced their rebuilt copies

- **Found by** a model-run test of F86's fix, which had caused it.
- **Symptom.** One node of the rack returned with overwritten files. The next rack's loss took 8 to 12 of 12 objects.
- **Cause.** The shards were reinstated after an audit, which reads no block, and the copies were then deleted.
- **Fix.** That relocation marks the volume as never scrubbed, so a scrub precedes the retirement, as after a restore.
- **Cost.** One scrub per such volume.
- **Test.** `TestReinstatedShardsAreScrubbedBeforeTheirCopiesRetire`, which failed before.
