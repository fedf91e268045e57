# F1207: a second collection moved bytes

- **Found by** repeated runs on busy cores: `TestCollectionPacksSmallObjectsAndRemovesDeletedBytes` failed in 1 of 57 with "a second collection has moved bytes". The first collection had packed 2,024,383 bytes, and the second compacted 399,600, which is two rows.
- **Cause.** A move's open target was computed when the move started, from the bytes that remained then, but moves reserve their blocks in any order. In 60 traced runs on busy cores, one failed, and there a move with the target 2 had reserved last.
  It opens a volume that no row is left to fill. If the other open volume is under half full, the next collection merges the two.
- **Fix.** The target is computed within the reservation, from the bytes that no move has reserved yet.
- **Test.** `TestMovesLeaveOneSparseVolumeInAnyOrderOfReservations` lets each of the first moves reserve last. With the target of the start, 10 rows end as 4, 4, 1 and 1.
- **Cost.** None. A fault during a collection can still leave several sparse volumes, which the next one merges.
