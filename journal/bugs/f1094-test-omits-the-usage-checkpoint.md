# F1094: a test failed whenever it lasted over a minute

- **Found by** `.ci/run`, once: `TestDeletingEverythingLeavesUnderOnePercent` measured 7,415 bytes beyond an empty cluster's, against a limit of 5,979.
- **Cause.** The test took the size of the empty cluster at its start. A minute after its election, the root stores the checkpoint of the usage, which has 2,319 bytes whatever the cluster holds.
  The test usually ends after 26 s. With a wait added, its remainder rose from 4,120 to 6,439 bytes at that minute, and a dump of the keys showed that record as the whole difference. The first guess, outcomes of the deduplication table, was wrong: they expire.
- **Fix.** The test waits for that record before it takes the size of the empty cluster. The limit and the workload are unchanged, and so is the product: guarantee 19 allows 19,900 bytes here.
- **Checked** by a model-run test that did not write the change: as strict as before, with a remainder of 4,396 bytes. A second review counted it as less strict, because the baseline now includes that record.
- **Cost.** The test lasts a minute longer, on an idle cluster.

[A later review](../eased-tests.md) has made the tests stricter.
