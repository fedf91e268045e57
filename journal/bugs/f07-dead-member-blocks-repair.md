# F7: a deleted member of a packed row blocked the repair

**Found by** a model-run test of packing. After [F6](f06-undecodable-block.md)'s faults, the unreadable objects were deleted. `gc --wait` failed, the repair stayed blocked, and the next loss took 82 of 796 objects.

**Cause.** The repair had to decode every block of a live row. Only a move frees a packed row, and moves skip a volume whose tolerance by shards is negative.

**Fix.** With F6's fix the repair commits, so moves are possible again. The Decode step also puts the row at the head of the queue of dirty rows.
Its readable members thereby regain redundancy without an operator, and a row whose bad block is in its index or padding is freed.

The first version left a member behind that clients could read, because the corrupt byte lay in the index beside it. A builder now falls back to the checksum of the member, as a gateway does.

**Cost.** One more field in the record of a packed row. While an unreadable member remains, `status` warns that packing is failing, and `gc --wait` fails, because the row keeps the old bytes of the others.

**Test.** `TestPackedRowWithUndecodableBlockIsFreedWithItsUnreadableMembers` in `test/crash`.
