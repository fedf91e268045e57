# L72: no stored fixture had a transfer in progress

- **Found by** a model-run review of the fixtures. A later release could have misread an open batch, whose keys have no owner, and no test would have failed.
- **Cause.** A batch is open for milliseconds, so a generator that stops the cluster does not find one.
- **Fix.** The generator opens the replicas of the stopped metadata server without its services, and takes the driver's steps itself. `transfers-v5` has four buckets: one with half of a batch imported, one with all of it, one whose source still has its copies, and one between two batches.
- **Test.** `TestStoredFixtureFinishesItsTransfers` starts that cluster and waits for the transfers. It compares all versions and the usage, completes a moved upload in each bucket, deletes everything, and requires that no byte remains.
- **Cost.** 0.7 MB in the repository, and 12 s.
- **What remains.** No fixture has a transfer of level 4, one of hash slots, or an undelivered outbox.
