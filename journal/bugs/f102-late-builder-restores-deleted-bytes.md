# F102: a paused builder wrote punched rows back

**Found by** a model-run test that paused builders of a repair. Up to 2.7 MB of deleted plain text remained after `gc --wait`.

**Cause.** A node refused a job's write only if the shard had been deleted.

**Fix.** An audit, and a punch of a committed shard, make the node refuse the writes of jobs to it. A restart forgets that, and is followed by an audit.

**Cost.** The node remembers 32,768 shards. A builder that is paused for longer than it takes to audit or punch that many others is not refused.

**Test.** `TestLateJobCannotRestorePunchedBlocks` in `internal/storage`.
