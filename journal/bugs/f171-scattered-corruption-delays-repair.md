# F171: scattered corruption delayed the repair of intact volumes

- **Found by** a model-run test of the fix of F106.
- **Symptom.** A rack was lost, and every eighth block of another node was corrupt. Volumes without that node were repaired after 118 s or more, instead of about 30 s.
- **Cause.** A source said only whether all blocks of a read were corrupt. The builders bisected the others at the highest priority, and fetched every source once per level.
- **Fix.** The source lists its corrupt blocks, and the builder splits the batch along that list. The list only guides the split: a block is skipped after a read of its own has failed. The same case now takes 27 s.
- **Cost.** After a corrupt read of a repair, the source reads the range again in 16 parts, and the corrupt parts likewise. Its reply has a new optional field.
- **Test.** `TestRepairSkipsScatteredCorruptionWithoutBisectingIt` in `internal/storage`.
