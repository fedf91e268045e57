# F780, F1043: a customer could grow the root without a bound

- **Found by** a model-run test of access keys (F780), and a model-run review of quotas (F1043).
- **Symptoms.**
  - F780: aborts with a malformed upload ID in 20,000 invented buckets became 20,000 usage records and invoice rows. Another customer's traffic waited behind them, and was lost in a crash.
  - F1043: a customer with a quota of 1 MiB stored 40 MB of lifecycle rules in the root, and could have stored 10 GB.
- **Cause.** The gateway inferred from the status that a bucket exists, and one 404 precedes every lookup. Real buckets can be created and deleted without end too. Nothing summed a customer's configurations.
- **Fix.** A request is billed to a bucket only if a lookup has confirmed its owner. The root keeps 20,000 records per customer and day, and adds the rest to the customer's own. Customers take turns in a gateway's reports.
  A configuration that grows beyond 4 KiB must fit, with the owner's other large ones, into 64 MiB and into its quota. Tags in CreateBucket have only the first limit.
- **Rejected.** Correcting only that 404: the next such answer would reopen the hole. A stored sum per owner: it needs a format level and a backfill, and drifts under the previous release.
  Counting configurations in the measured usage: 6 seconds are enough to write hundreds of megabytes, and it would change invoices.
- **Cost.** A large configuration's change reads the records of its owner's other buckets. A change of rules or tags fetches the key first. A report with a new record counts that customer's records of the day.
  A customer can still hold about 100 MiB of configurations, and 20,000 records for each of 100 days.
- **Not done.** Quotas do not count the metadata of objects, which is outside the root. `usage` still fetches a day in one reply, which holds about 460,000 records.
- **Tests.** `TestOutcomeNamesOnlyExistingBuckets`, `TestCustomerWithManyBucketsDelaysNoReportOfAnother`, `TestRecordsOfOneCustomerAreBoundedAndKeepItsTotal`, `TestQuotaBoundsConcurrentChangesOfConfigurations`, `TestConfigurationsAreBoundedWithoutQuota`.
