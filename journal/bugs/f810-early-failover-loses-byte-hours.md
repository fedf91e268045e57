# F810: an early failover lost byte-hours

- **Found by** a model-run test of range transfers: `early_failover_loses_byte_hours.py`.
- **Symptom.** `byte_hours` started again from 0 after the root had changed its leader in the first minute.
- **Cause.** A shard had no stored checkpoint before its first flush, so the next leader did not know where to begin.
- **Fix.** The first measurement stores its time for all shards, also without a bucket.
- **Rejected.** Charging from the bucket's creation: after an upgrade from a release without usage, that bills up to 100 days at today's size.
- **Cost.** One write in a cluster's life.
- **Test.** `TestFailoverBeforeTheFirstFlushLosesNoInterval`.
