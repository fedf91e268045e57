# F1122: beside slow disks, the last repairs in a split take as long as the split (open)

- **Found by** a model-run test of a rack's loss during a split, [on real processes](f1121-repair-waits-for-stragglers.md), in one of two runs.
- **Symptom.** 81 of 89 volumes were repaired 23 s after the loss. The other 8 made no progress for 27 s, and ended one by one until second 112. No node logged a low pace.
- **Cause.** Not traced. Candidates: a slow target whose calls take under a second, and a stop of the conversion or an audit that waits behind the split's queue on a slow disk.
- **Test.** None yet, because no set-up repeats it reliably.
