# F1155: a new node exited if one batch held its registration twice

- **Found by** a model-run `BenchmarkSite` with 10,032 nodes, once the root combined the batches of all relays. A single relay's batch could already hold a call that had timed out, and its repetition.
- **Symptom.** "The cluster lists node r1-n295 with another disk than this empty one".
- **Cause.** An edit does not see its own changes in the map, but does in the index of names. The second request thus had an unknown ID, and a name that was taken.
- **Fix.** An edit handles each applicant once.
- **Test.** `TestNewNodeIsAdmittedAlthoughABatchHoldsItTwice`.
- **Cost.** None.
