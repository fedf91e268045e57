# F57: one full node made packing repeat without end

- **Found by** a model-run test of packing.
- **Symptom.** `gc --wait` hung, and sealed a packed volume every 5 seconds.
- **Cause.** The allocator avoided the node by its space for clients, and relocation chose it by its space for repair. Each destination was sealed for that relocation before its move committed.
- **Fix.** Both use the same limit; see F54. No volume is sealed for its placement while a move into it runs, which covers nodes that only the mover avoids.
  After 32 passes without progress, a sealed destination counts as a failure.
- **Cost.** None.
- **Test.** `TestRelocationLeavesTheRepairReserve`, `TestDestinationOfRunningMoveIsNotSealedForItsPlacement`.
