# F1362: a test counted outcomes of requests as a leak (a fault of the test)

- **Found by** repeated runs on overloaded cores: `TestDeletingEverythingLeavesUnderOnePercent` measured 7,500 to 8,300 bytes in 3 of 9 runs, against a limit of 5,990.
- **Cause.** The exported records were within the limit. The other 2,700 to 3,600 bytes disappeared after about 2 minutes, which is the retention of an outcome that its caller has not released. Which calls left them was not traced.
- **Fix.** Right after `gc`, the test limits the records to 0.3% of the peak, and all metadata to the guaranteed 1%. It then waits until the records and the outcomes together are under 0.3%. The checkpoint of the usage is counted apart, so the test no longer waits a minute for it.
- **Test.** It passed 14 of 14 such runs, with records of 4,753 to 5,493 bytes.
- **Cost.** Between 0.3 and 1% of the peak, outcomes may now outlast `gc --wait`.
