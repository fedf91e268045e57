# F304: tests took the blocks of an abandoned row for a fault

- **Found by** a run of `TestConversionCostIsWithinBound` beside three other clusters on 3 cores, with frequent handovers.
- **Symptom.** All 12 data shards of one volume had changed after the merge, at the time of the volume's seal.
- **Cause.** The test, not the system. If a node lags by 500 ms, a gateway writes the row to another volume, and the audit after the next seal punches the first copy.
  The test took its snapshot before that punch. With the first row of each gateway abandoned through `go build -overlay`, other tests failed too:
  `TestThrottledSplitCanBePausedCancelledAndReversed` had those blocks in its baseline, and `listVolumeShards` found a second volume.
- **Fix.** After their uploads these tests call `collectAbandonedRows`. It runs `gc --no-pack` only if the shard files have more blocks than `status` reports, so any other run is unchanged.
  No assertion or limit has changed.
- **Test.** With that overlay, the changed tests pass.
- **Review.** `countStoredBlocks` failed on a file that was deleted after the listing, such as `disk-check.tmp`, and panicked on a file that a running write had extended only by its entries.
  `TestCountStoredBlocksAcceptsDeletedAndPartlyWrittenFiles` covers both.
- **Not changed.** `TestStorageOverheadOfLargeObjects` also fails on an abandoned row. It does not call `collectAbandonedRows`, which would hide a gateway that writes every row twice.
