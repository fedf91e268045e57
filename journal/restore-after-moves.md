# Restoring a backup that precedes a move

## Problem

Packing frees the row of every small object soon after its write, and compaction frees others. A backup names those rows.
With the search disabled, `TestRestoreFindsMovedObjects` fails: a restore of last night's backup would lose objects that nobody has deleted.

## Options

The rejected options were reasoned about, and not built.

| Question | Rejected | Chosen |
|---|---|---|
| How to find a moved extent | Keeping old copies until the next backup: staged rows take 4 times their size, and older backups would still break. A log of moves in the metadata: it is lost with the metadata | An index at the start of each moved row, with the key of each extent's record. A key never changes, so a chain of moves needs no history |
| Which extents to seek | Those of undecodable rows. The survey assumes that missing nodes hold a row, so one that was punched on 2 nodes looks decodable and is unreadable without 3 others | Those of all rows below full redundancy. A copy is taken if it is more redundant on the nodes that have answered |
| How to tell an index from an object's bytes, after a punch or write that has left part of a row | A checksum alone: a client can compute it. A keyed checksum: a backup of the first release has no suitable secret. Trusting only the block after a known row: one torn row hides all later ones | The index starts with its own address, and the builder refuses a row in which a later block of data slot 0 starts like that. The move is repeated at other blocks |
| How to decode the first block without slot 0, when the used slot count is in that block | Storing the index in every chunk | Trying counts from the highest down. Too high is correct or undecodable, and too low fails the block's tag |
| How far to verify | Trusting the index: a row of an interrupted move may be torn anywhere, and a large member's digest needs the row's tags in any case | Reading the whole row, and comparing each copy with the index and with the digest in the backup |
| Old rows | Turning them into old copies, as a move does: until the garbage delay ends, audits would report their holes and repair would rebuild them | Freeing them in the same transaction. No reader exists yet |
| Slots of an unlisted volume that have no file | Placing them in the restore, with a second copy of the controller's rules | Giving them to a node that is gone, so that repair places them |
| Profile of an unlisted volume | The one that most files fit: with a parity node missing it is 12+2, and half of a split looks like 12+3, whose retirement would skip a merge's checks | The most tolerant that the policy or any file suggests. Repair builds what is absent |

A tag has only a 32-bit hash, so a client that guesses a row's address could search for bytes that pass it in a decode with too low a count.
That needs a row whose first slot is missing and which is otherwise undecodable. To replace bytes it also needs the key of the extent, which no client sees,
and a match with the digest in the backup. A false header alone could make the search skip later rows of that volume.

The flag of a volume with lost rows was never cleared, and compaction skips such volumes. Most lost rows now disappear during the restore, so the flag is checked against the table when it is read.

## Do the tests notice?

| Removed | Failing test |
|---|---|
| The search | `TestRestoreFindsMovedObjects` |
| Seeking the extents of rows that seem decodable | `TestRestoreAfterInterruptedMoveAndPunch` |
| The suspension of moves in the quarantine | The same |
| Trying lower used slot counts | `TestCopiesAreFoundWithoutAnyThreeNodes` |
| The comparison with the index, or with the backup's checksum | `TestCopyWithOtherBytesIsRefused` |
| The builder's refusal of a false index | `TestObjectCannotPutAnIndexIntoSlotZero` |
| The builder's check of a row's digest, or of a member's checksum | `TestUnverifiableMemberIsLeftOut` |
| The refusal of a moved row by a sealed volume's nodes | `TestFailedWriteReturnsNoExtent` |

A seeded scenario, which is not in the suite because each run takes 25 s, passed for all 26 seeds that were run. It used both bases, 4+3, 6+3 and 12+3, and 10 or 18 nodes.
It started a wave and a `gc`, cut the power up to 1.5 s later, replaced up to 3 disks, and restored. It then released the quarantine, compacted, and restored the same backup again.
One seed had 4 MiB chunks, so that a moved row's chunk exceeded one transfer.

## Measured

One tablet with 2,048 objects of 128 KiB, on 23 nodes in one process with disks in memory. The machine had 32 cores and a load average of 150, so these are rough.
The times omit the 8 s that a restore waits for announcements.

| Backup | Restore (s), alternately |
|---|---|
| After packing | 0.7, 0.9 |
| Before packing: 256 MiB to read and verify | 1.5, 2.7 |

All moved bytes pass through the command, from 4 volumes of each of 8 tablets at a time, so its link bounds the restore.
Packing adds only the objects that were still staged at the backup, but compaction adds every row with an older object that it has written since.
Verifying on the storage nodes would remove that bound, and was not built.
