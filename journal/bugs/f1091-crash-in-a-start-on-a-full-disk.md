# F1091: a crash during a start on a full disk left a directory that never opened again

- **Found by** a model-run test of the fix of F753, `crash_in_full_disk_start_corrupts_replica.py`. That fix caused it.
- **Cause.** After the applied entries had been deleted, `loadStorage` took the truncation point from the last of them and deleted that too. The record with that point followed only in a later batch.
- **Fix.** Both writes are in one batch.
- **Test.** `TestReplicaWithoutItsAppliedEntriesLoadsAgainAfterACrash`.
- **Cost.** None.
