# F104: four failed disks gave 500 instead of 503

**Found by** a model-run test of disk faults.

**Symptom.** With 4 of 15 disks returning `EIO` and their nodes down, GETs got `InternalError`. With the same nodes killed they got 503 and the reason.

**Cause.** A node reports `EIO` as a corrupt block, and a read that lacks only corrupt sources counts as a loss of data.

**Fix.** A failed read or build counts a source whose node is down as unreachable, whatever it has answered.
Changing the node's answer was rejected: a disk that is only read-only still has good blocks, and a reader searches for those only in a source that reports corruption.

**Cost, and what remains.** None. Until the next probe has marked the nodes down, about a second, the status is still 500.
That is a limit: it needs 4 failed disks, which is beyond the tolerance, and before the probe a failed disk cannot be told from bad sectors. Clients retry both statuses.

**Test.** `TestReadThatNeedsFailedDisksIsUnavailable`.
