# F134: more than r lost nodes blocked the repair of decodable rows

- **Found by** the design of the fix of [F6](f06-undecodable-block.md), which recorded it.
- **Symptom.** A 12+3 volume lost slots 0, 9, 10 and 11. Its rows of 5 data chunks had lost only one, and were not repaired.
- **Cause.** A repair needed a plan for the widest row.
- **Fix.** If no node of the volume is merely down, a repair also begins when it restores a chunk of a narrower row. Its first Build step commits the other rows as undecodable, before any job omits them, because a later leader adopts the progress of jobs.
  A slot that can be built in all rows, as in the other stripe of 6+3, is repaired first.
- **Rejected.** Repairing every such volume: an outage of several racks would replace most shards by empty ones.
- **Cost.** If a node returns, the skipped rows regain their redundancy through Decode steps, which are slower than jobs.
- **Test.** `TestNarrowRowsAreRepairedBesideRowsThatLackTooManyShards` in `test/crash`.
