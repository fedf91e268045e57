# F88: a restore undid a split without the checks of a merge

- **Found by** a model-run test of the operator's tools.
- **Symptom.** After a backup at 12+3, a split, and the removal of one of 5 racks, the restored cluster deleted the 6+3 parity. Up to 23 of 24 objects were then unreadable without one rack.
  With two zeroed shards in each half, the release destroyed the object.
- **Cause.** The restore listed the newer parity as retiring without a `RetiringProfile`, so it retired like the leftovers of a repair.
- **Fix.** The restore derives that profile from the roles of the files. The scrub of [F24](f24-restore-reinstates-corrupt-shards.md) finds damage first. A merge's check of racks
  compares two profiles on the current slots, and after a restore the retiring shards are on other nodes. So they also stay if the volume survives a rack only with them.
- **Cost.** Such a volume holds both parities, and `status` warns of its placement, until the operator splits again or adds a rack.
- **Test.** `TestRestoreKeepsSplitParityThatRacksNeed`.
