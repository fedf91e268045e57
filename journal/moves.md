# The records of a move

## Problem

Packing and compaction are the first work that changes an extent after its write. Until then an extent never changed, a row had
one owner, and nothing led from a volume to its objects. A move needs the extents of a row, a swap that races with deletes,
other moves and seals, and a row that several objects share. PUT and DELETE must not gain a conflict from any of it.

## Options

The rejected options were reasoned about, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| How does a move find a row's extents? | A member record per extent, written without a read | A scan of all extents in each pass. Only the index in the row: staged rows and those of format 1 have none |
| Where does an old copy wait? | As an extent of content 0 in the garbage queue, so the delay, `gc` and the counters apply unchanged | A queue of its own, with a second collector. Pins on rows: a slow reader would keep a whole volume |
| When is a shared row freed? | A count of references per moved row, which only moves and the collector touch | A scan for the remaining members: a transaction does not see its own deletions, and a row has thousands |
| How is work found? | Counters per volume, and three queues of rows | A scan of the rows that have dead bytes, which stay for up to 30 days |
| How does a restore recognise a packed volume? | The highest bit of its ID, printed as `p` | An even sequence number: format 1 has those too, and a client could forge an index in one. A bit of the sequence number: sweeps compare those |
| Do old copies count in `Usage.LogicalBytes`? | Yes, and `status` subtracts them | Every test for an empty volume would have needed a second counter, and one that was missed would skip live rows |
| Does garbage move? | Yes. The queue is keyed by time, so a move cannot tell, and pinned garbage must not keep its volume | |

The collector frees up to 256 extents in a transaction, often several of one row. `rowChanges` sums them, so that each row is read and written once.

## Cost

A member record has 91 bytes of key and value. `TestLargeTablet` reports 377 live bytes for an object of one row, and `BenchmarkLargeTablet` with 500,000 objects
184 bytes on disk. The last figures before this change were 259 and 149, with 50 million objects and an older extent, so they are not strictly comparable.
A PUT writes one more record, and one more counter if it is staged. A packed object saves the 20 bytes of its row's record. Throughput was not measured.

## What the tests found

- **Deleted bytes stayed in the journals.** A checkpoint only changed the salt, so a small object stayed readable in a journal file until later writes reached its
  offset. The first release has the same fault. Zeroing at each checkpoint would write every journaled byte again, so the sweep now punches the files.
- **`gc --wait` skipped volumes whose nodes had just restarted,** because unaudited shards looked unreadable. It now waits for the audit.
- **The list of damaged objects used the health of the whole row,** although a packed member needs only its own chunks.
- **The scan of format 1 ignored a shortage of metadata space,** although it adds a record for every extent. It now stops like a client's write.
- **A member that could not be verified was reported by one pass only.** The next pass omitted it, found no work, and ended `gc --wait` without a warning.
- **`gc --wait` could leave old copies,** if a background move committed after the request had freed the garbage and no work remained.
- **Regressed metadata now loses older objects too,** as `TestReadsAfterRollbackOfMoveReturnTheirBytesOrFail` shows. That is beyond the fault limit, and no wrong byte is returned. It is not fixed:
  the audit would have to search the unlisted rows of a packed volume, as a restore does, before it punches them.
- A wrong guess: `TestSecondGroupDestroysNothing` cannot show a move by an obsolete leader. Its storage nodes restart, the second group's audits are refused, and it never
  moves anything. `TestMovesOfSecondGroupDestroyNothing` keeps them running.

## Mutations

Each mutation was applied alone to the production code. The simulator is `TestSimulationWithPacking`, with 100 seeds. It runs the tablet's real transactions, and
one volume simulator, with its waves, repairs and faults, for each volume. Unmutated, it passes 3,000 seeds.

| Rule | Mutation | Caught by | Failing seeds |
|---|---|---|---|
| Verify before the write | Accept any member checksum; accept any row digest | `TestUnverifiableMemberIsLeftOut`, both | |
| Sync before the swap | Nodes skip the sync of a move's write | `TestRowIsDurableAndCountedAsPacking`; the power loss test, by its timeout | |
| | The builder ignores failed writes | `TestFailedWriteReturnsNoExtent` | |
| | The builder waits for all chunks but one | The power loss test, at "one chunk unsynced". The builder's own tests miss it | |
| The destination is open | No check of the seal | `TestMoveNeedsOpenPackedVolume` | 75 |
| A retry applies once | No check for unused blocks | `TestRepeatedMoveAppliesOnce` | 89 |
| Compare-and-swap | Replace the extent without a comparison | `TestSecondMoveOfSameExtentIsFreedAtOnce` | 100 |
| | Revive a freed extent | `TestMoveDoesNotReviveFreedExtent` | 94 |
| | Replace an extent that has moved elsewhere | `TestSecondMoveOfSameExtentIsFreedAtOnce` | 6 |
| Release after the swap and the delay | The old copy is due at once | `TestOldCopyIsReleasedOnlyAfterDelayThatStartsWithSwap` | 34 |
| | The old copy is never released | The same | 100 |
| A row is freed with its last reference | With its first | `TestRowIsFreedOnlyWithItsLastReference` | 100 |
| | With its last member, before its old copies | The same | 99 |
| | A batch counts one reference per row | `TestRowWithMoreMembersThanOneCollectionBatchIsFreed` | 100 |
| Parts move too | They get no member record | `TestUnfinishedBodiesAndPartsFollowTheirOwnersAfterMove` | |
| Pinned garbage stays | The collector ignores pins | `TestPinnedGarbageStaysReadableAfterMove`, `TestSlowReaderFollowsMovesOfPinnedGarbage` | 85 |
| An obsolete leader destroys nothing | Nodes accept any lineage | `TestMovesOfSecondGroupDestroyNothing`, by its timeout | |
| The scan of format 1 skips what has changed | No check of the extent's version | `TestScanIndexesExtentsOfFormatOneOnce` | |
| Deleted bytes leave the disks | The sweep does not erase the journals | The power loss test | |

One mutation survived the case that was run on it: `gc` does not seal the packed volumes after its moves. The restart in that test seals them anyway, and so does the next `gc`.
The seal only makes the blocks of a failed move leave sooner.

The simulator chooses the members at random, and models the builder. The controller's choice of work runs in the crash tests and the fault run.
