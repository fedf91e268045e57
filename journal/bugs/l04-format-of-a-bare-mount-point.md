# L4, F743: `format` accepted a bare mount point, and checked nothing without a seed

- **Found by** a model's review of the [superblocks](../superblocks.md), and a model-run test of the fix of [F743](f743-shards-beneath-a-mount-point.md).
- **Symptom.** A node whose disk was not mounted took writes on the parent file system after a `format`, and the next mount hid them. In a stopped cluster, `format` also accepted a disk that hid a node's shards.
- **Cause.** The mounts were compared in one direction only, for storage nodes only, and only if a seed had a map.
- **Fix.** `format` also refuses if a mount point of the name's holder is now a plain directory, whether or not its shards have been rebuilt. Metadata servers report their mount too.
  A `format` that reaches no map sets a flag in the identity. Until the node has registered, its probe replies then have its mounts, and the admission makes both comparisons, as does a restore.
  A node that keeps its ID, because only one of its disks is new, would have been recorded by a probe alone, so the monitor ignores such a reply.

| Option | Why not |
|---|---|
| Refuse every `format` without a seed | It blocks the replacement of disks before a restore or a cold start |
| Keep the mounts in `identity.json` | That file is on the missing disk |
| Count the expected shards at the admission | It needs all tablets, and would delay the other registrations of a cold start. A repeated `format` counts them |
| Compare the mounts at every start | A directory that was moved to another host with other mounts would be locked out |

- **Cost.** A node that gives up a mount when it is formatted needs a new name or directory. After a `format` without seeds, a storage node with a new mount needs a second one, even if it hides nothing. A restore counts it as missing.
- **Limit.** The map has the mounts from level 5 on. A mount is recognized by its device, so a bind mount within one file system is none.
- **Tests.** `TestFormatWithChangedMountsIsRefusedAlsoWithoutSeeds`, `TestFindHidingMountPoint`.

**Without the fix.** `TestFormatWithChangedMountsIsRefusedAlsoWithoutSeeds` fails if a missing mount is accepted, and also if a `format` without seeds sets no flag.
