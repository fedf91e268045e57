# F210: a suspended restore writes into a later one

**Found by** a model-run test of restore. A `metadata restore` was suspended, the metadata servers were emptied, and a newer backup was restored. The first command resumed meanwhile. The second succeeded, and 375 of 600 reads returned overwritten versions. A release of the quarantine then deleted the right ones.

**Cause.** A server accepted the writes of any restore while one was in progress. The retries of F196 keep a command alive for 10 minutes, so it needs no suspension to outlast the emptying.

**Fix.** The three writes of a restore name their restore epoch, and a server of another epoch refuses them: the creation of a tablet, a batch of records, and the map. The root's and `init`'s creations of tablets name theirs too.
A failed restore used to advise emptying the servers, which would destroy the later restore. It now asks the seeds for their epoch first.

**Test.** `TestServersOfALaterRestoreRefuseEveryWriteOfAnEarlierOne`. Its three checks failed without the fix. Older tests that make a restore's calls themselves now pass the epoch.

**Cost.** Two requests between nodes have a new field. No stored format changes.
