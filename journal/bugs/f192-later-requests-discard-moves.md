# F192: later collection requests discarded the moves of an earlier one

- **Found by** a model-run test of the fix of [K22](k22-slow-gc-under-load.md).
- **Symptom.** On links of 200 Mbit/s, `gc --wait` moved nothing and timed out while `gc --no-pack` followed every 3 s.
- **Cause.** Each request sealed all open volumes, including the destination of the running move. No move committed if it took longer than the interval between requests.
- **Fix.** While the moves of a request run, its epoch replaces the latest one for packed volumes: in the seal, the allocator and the selection for compaction.
  The mover seals those volumes when its moves end, and only then serves the later request. An earlier command does not await them, nor the sweeps of later requests.
- **Rejected.** Postponing only the seal until a move ends. Each request would still close the sparse destinations, and the next pass would compact them again.
- **Cost.** None. The request of `CountPendingSweeps` is now an epoch.
- **Tests.** `TestLaterRequestDoesNotDiscardARequestedMove`, `TestCollectionBacklogOmitsDestinationOfLaterRequest` and `TestCollectionDoesNotAwaitTheSweepsOfLaterRequests`, which fail without the fix.
