# F308: a late mount of `shards/` hides the files written beneath it

- **Found by** a model-run test of the fix of [F291](f291-empty-mount-discards-journal.md). The bug is older than that fix.
- **Symptom.** 4 of 9 nodes started before their `shards/` was mounted, and `gc` packed objects onto the bare mount points. After a mount and a restart, as the error of F291 advised,
  objects returned 500 until the files beneath the mount points were copied to the disks. A plain PUT before the mount has the same result.
- **Cause.** The identity file is outside `shards/`, and nothing ties the two. The node takes the mount point for its own emptied directory, and accepts writes into it.
- **Not fixed.** A marker in `shards/`, with a record beside the identity that it must exist, would let the node refuse to start. That changes a stored format, and needs a manual step after each replacement of a disk. It was not attempted.
  Without a marker, an empty mount point equals a replaced disk, on which the node must start and be repaired.
- **Changed.** The error now says to copy the files first. The manual said to mount the node's whole directory, and how to recover.
- **Test.** `TestRowsWrittenBeforeTheMountRemainReadable` is an expected failure.

**Closed** by [superblocks](../superblocks.md), which replace the mechanisms and tests above.
