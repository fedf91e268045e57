# F105: a repair skipped blocks of readable objects

**Found by** a model-run test of the fix of [F6](f06-undecodable-block.md). With a corrupt checksum page and a lost rack, `status` showed tolerance 3, and an approved stop made 5 of 24 objects unreadable.

**Cause.** A gateway verifies a whole row by its digest, and so reads blocks that no build can verify. The fault tolerance ignored undecodable blocks.

**Fix.** The Decode step has a node read such a row as a gateway does, and write it to all shards. While a block stays undecodable, `status` has a tolerance of -1, and no node of its volume is safe to stop.

**Cost.** Maintenance of those nodes needs `--force` until the unreadable objects are deleted.

**Test.** `TestReadableRowWithoutChecksumsRegainsItsRedundancy` and `TestUndecodableBlockIsSkippedAndDecodedAfterANodeReturns` in `test/crash`.
