# F6: one undecodable block stopped the repair of its volume

**Found by** a model-run test of repair. One byte of a 12+3 volume was corrupt and a rack was lost. The repair never committed, and the next node's loss took 19 intact objects.

**Cause.** A batch failed at its first undecodable block, and an operation commits all rows or none.

**Fix.** A repair skips a block if every source that it lacks is corrupt, gone or in maintenance. The job's status carries the skipped blocks, so a later leader adopts them with the progress.
They are stored in `Volume.UndecodableBlocks`. Audits keep those blocks without requiring them. Builds, scrubs, samples and damage reports skip them.
While one is live, no shard retires, no conversion begins, and `node remove --dead` refuses. `object damaged` reads each extent that touches one, because only a read tells whether a packed member's own chunk is intact.

A new step, Decode, tries the blocks again when a node of the volume returns or restarts, and after each scrub. It fills the holes in place, and removes a block from the list only afterwards.

**Rejected without a trial.**
- Moving the row to the table of lost rows. Audits would punch its remaining chunks, and with them the readable members of a packed row.
- Clearing the list when a node returns, and leaving the holes to an audit and a repair. If that node does not help, each of its restarts would rebuild whole shards, and all replaced ones have to stay.

**Cost.** Records format 3. Replaced shards occupy space until the objects are deleted or decoded. Above 16,384 ranges the list also covers the smallest gaps, which later repairs then skip too.
A volume with more than r lost nodes stayed blocked as a whole until [F134](f134-narrow-rows-are-not-repaired.md).

The first version bisected four emptied files down to single blocks, and a test did not end in 200 s. A source now says when it lacks every block of a read.
Two tests expected such a repair to stay blocked, and now expect the undecodable blocks. See also [F105](f105-readable-blocks-without-redundancy.md).

**Test.** `TestUndecodableBlockIsSkippedAndDecodedAfterANodeReturns` in `test/crash`.
