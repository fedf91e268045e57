# F490: `usage` counted a moved upload twice

- **Cause.** The owner counts the version in the transaction that completes an upload. The home stops counting its parts only when the message arrives: after a second, or after a backup.
- **Fix.** Owners report the uploads whose end is in their outbox, homes report each foreign upload's parts, and the root subtracts those in both. A message can be delivered between the two reads, so the root asks the homes of foreign uploads once more, for those alone. Quotas and byte-hours use the same sums.
- **Rejected.** Flushing the outboxes first fails during a backup. Counting only the uploads that an owner still lists misses one that a transfer carries between two reads; an outbox never moves. Scanning the outbox needs no index, but a long backup leaves millions of releases in it.
- **Tests.** `TestCompletedForeignUploadCountsOnceAtEveryStepOfItsDelivery`, `TestUsageOmitsThePartsOfForeignUploadsThatHaveEnded`.
