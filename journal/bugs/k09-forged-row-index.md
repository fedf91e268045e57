# K9: a client's bytes passed for a row index

- **Found by** the model that wrote the restore's search, in [its analysis](../restore-after-moves.md#options). That took the forgery for a search over 32 bits.
- **Symptom.** The test builds a valid object whose row, once torn, decodes to a false index. With two pairs of equal blocks it is a birthday search, and takes under a second.
  The index made the search skip the following rows, fail with an unknown format, or, given the extent's key, prefer other bytes to the real copy.
- **Cause.** Without data slot 0, the search guesses the row's used slot count. A count that is too low yields the XOR of several chunks, and only the tag's 32-bit hash rejected that.
- **Fix.** A count is not tried if a shard beyond it holds the block. A header that still rests on a guessed count is *ambiguous*: the search goes on at the next block,
  ignores its format number, and takes its copies only for extents that have no other copy (see F118). Rows and their format are unchanged, so older rows are found.
- **What remains.** If only parity is left, a forged row and a real one of one slot can be identical on disk. To have any effect the forgery must name an extent's key, which has
  80 random bits that no client sees, and match its digest.
- **Rejected.** A keyed checksum in a new row format would leave the existing rows as they were. Refusing guessed counts would lose every narrow row whose first node is missing.
- **Cost.** A row with unused slots and without its first chunk takes one read per block instead of one in all.
- **Test.** `TestForgedIndexInTornRowHasNoEffect`. All six cases failed before.
