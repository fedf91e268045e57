# F255 to F258: the tolerance of a split that a restore has undone (open)

A model-run test of the fixes of F238 and F249 found these. Each needs a restore of a backup at 12+3, and too few racks for that profile. No fix was tried.

| ID | Symptom | Cause | Test that is expected to fail |
|---|---|---|---|
| F255 | After the release, `gc` moved objects into plain 12+3. Of 124, 31 were unreadable without one host, and 55 without one rack | `reserveTarget` takes the source's tolerance from its layout, without the retiring parity | `TestCompactionKeepsTheHostToleranceOfRestoredSplitParity` |
| F256 | Repeating the split before `node confirm` retired the held shards. Up to 7 of 12 objects were unreadable without a reported rack, until the confirmation. The cluster was not healthy meanwhile | `checkRetirementHold` skips `checkDomains` after a split | None |
| F257 | With a parity node down in the restore, a volume on three hosts was not split again. Up to 3 of 12 objects were unreadable without one host | `needsRepeatedSplit` requires that 12+3 can be host tolerant | `TestRestoreRepeatsASplitThatFirstGaveHostTolerance` |
| F258 | With a parity node down in the restore, a sole volume that was never split became 6+3, and could not be merged. Held parity also blocked a drain with "too few hosts" | The fix of F238 takes missing hosts for a possible split, and holds the parity of a draining node | None |

The fix of F238 caused F258, and stays because it prevents a loss. The other three precede it.
