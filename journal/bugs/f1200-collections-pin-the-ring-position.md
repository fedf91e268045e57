# F1200: collections without compaction placed every new volume on the same nodes

- **Found by** CI, before any release. `TestBackgroundMoveLeavesNoDeletedByteInADestinationThatARequestHasSealed` failed with "2 volumes await garbage collection: context deadline exceeded".
  No collection hung. The test alternates writes and collections until an object lies on other nodes than the first, and reached its timeout in that loop: 17 successive volumes had the same nodes, at 0.6 s each.
- **Cause.** Since d0caf62a a sparse volume [passes on its ring position](../ring-positions.md) when it is closed, because compaction empties it. A collection without compaction closes it too, but leaves its rows.
  A series of those stacked all new data on one position until background compaction moved it.
- **Fix.** The position is passed on only if a collection with compaction or a wave has begun since the volume's creation.
- **Test.** `TestCollectionsWithoutCompactionAdvanceTheRingPosition` and the unchanged test above. Both fail without the fix.
- **Cost.** The position of such a volume stays vacant once background compaction has emptied it, as before d0caf62a. Successive waves still reuse the position of a sparse volume.
