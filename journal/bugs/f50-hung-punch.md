# F50: a disk that hung in a punch was not detected

**Found by** a model-run test of disk faults. It froze one node's file system, deleted an object and killed a second node. The first node stayed up,
and 10 to 13 of 16 volumes stayed unrepaired.

**Cause.** Only reads and writes of blocks were timed. The punch held the disk scheduler's window, so later background transfers waited before they were timed.
Deletions, audits, listings and journal checkpoints had the same gap.

**Fix.** The shard store times every call to its file system, in one wrapper. A call of over 10 s makes the disk hung, as a transfer does.
Timing each handler was not chosen: an audit or a punch of many ranges may take longer than that on a disk that works.
The delay by which clients avoid a node still comes from transfers alone.

**Cost.** Two mutex operations per system call. A single unlink or punch of over 10 s takes its node down until it ends, and causes an audit.

**Test.** `TestDiskThatHangsInAnyOperationFailsItsCheck` fails on f29bcb6. The original script passes.
