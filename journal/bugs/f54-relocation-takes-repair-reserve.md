# F54: relocation before a merge took a full node's repair reserve

- **Found by** a model-run test of conversions.
- **Symptom.** A corrupt shard on a full node could not be rebuilt.
- **Cause.** The space limit followed from the bandwidth class, and relocations run in that of repair.
- **Fix.** The operation records its space use. A relocation before a merge has that of a split. Other relocations, drains and rebalances have that of clients.
  An open volume is sealed for a relocation only to nodes that the allocator would use too.
- **Cost.** A merge that needs a relocation is blocked while the spare nodes have less than twice their reserve free.
- **Test.** `TestRelocationLeavesTheRepairReserve`.
