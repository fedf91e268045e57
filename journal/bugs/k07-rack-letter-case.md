# K7: racks that differ in letter case

- **Found by** a model-run trial of [input files](../input-files.md), and shown on real processes by a model-run test.
- **Symptom.** With `rack: r0` in three servers' files and `rack: R0` in three more, a stripe had 5 chunks in the one real rack. Without it, 8 of 8 objects were unreadable.
- **Cause.** Only `deploy` compared spellings. About 20 comparisons of racks use `==`.
- **Fix.** `Map.ApplyDelta`, through which every process gets its map, gives all nodes of a rack one spelling. The drafts of `init` and of a restore now go through it too.
  Existing clusters need no migration: their volumes are found not to be rack tolerant, and are relocated. `--rack` and the confirmation of labels ignore letter case.
- **Rejected.** Refusing the second spelling leaves existing clusters unsafe, or stops their nodes. Lower-casing all names changes the output of every cluster with capital letters.
- **Cost.** Two real racks whose names differ only in case now count as one.
- **Test.** `TestRacksThatDifferInLetterCaseAreOneRack`.
