# F757, F759, F760: one key with very many records broke the transfers

- **Found by** model-run tests at the limits: `unfinished_uploads_block_transfer_and_backups.py`, `transfer_of_hot_key_refuses_listings.py` and `hot_key_causes_endless_transfers.py`.
- **How it showed.** With 7,000 open uploads of one key, a batch exceeded the size of a transaction for good, and every backup waited for it. With 300,000 versions, its reads and listings got 503 after 30 s. An idle tablet split off the empty range behind such a key, and got it back, without end.
- **Cause.** A key is the smallest unit of ownership, and nothing bounded its batch. The planner did not check that a split moves anything.
- **Fix.** A key with over 10,000 records or 4 MiB stays with its owner. The source answers such a batch with an empty region, and the root lets the transfer continue behind the key. A conversion gives the key a plain range on its own tablet.
  The planner begins no transfer whose only keys are oversized, and no split by size without a key that can move.
- **Options.**

  | Option | Why not |
  |---|---|
  | Page `prepareExport`, and let requests wait while chunks arrive | The key and each listing across it would stall for a minute, and 300 MB would pass through Raft, to move a load that no split can divide |
  | Copy the versions before the exclusion | Needs a log of the changes meanwhile: a second transfer mechanism |
  | Let the root ask the source before each batch | One more call per batch, and it would not end a batch that is already open |

- **Tests.** `TestRanges/OversizedKey` and `TestRanges/OversizedKeyInAConversion`.
- **Cost.** Each such key can add two ranges to its directory, and its tablet cannot give away its size or load. In a conversion of hashed keys the rule needs level 5.
- **Level 4.** The first version needed level 5 throughout. A model-run test, `oversized_key_blocks_backups_until_finalize.py`, showed that no backup was then possible before the irreversible finalization.
  By reading, the former binary handles an empty batch in each of its three roles without effect, and as a source it ignores the new field. No test runs both binaries with such a batch.
