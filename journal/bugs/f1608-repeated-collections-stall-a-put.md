# F1608: repeated collections stall a PUT on a slow link (open)

- **Found by** a model-run test of the fix of [F1410](f1372-f1410-missed-eviction-refuses-a-put.md).
- **Symptom.** With `gc` every 6 s and 40 Mbit/s from the gateway to the storage nodes, a plain PUT of 120 MiB had sent 573 MB when its client gave up after 110 s. Release 275d141b sent 574 MB, and did not finish either.
  Without `gc` it sent 198 MB and took about 40 s.
- **Cause,** by reading. Each collection seals the open volumes, and a row that is in flight to a sealed volume is written again. The concurrent rows of a PUT share the link, so each takes longer than the interval.
  After 32 attempts of one row the PUT gets 503.
- **Open.** No fix was built. Sending one row at a time after a refusal would help only while a single row fits the interval. Delaying the seal for rows in flight needs a lease on reservations.
- **Test.** `test/openbugs/testdata/leads/f1608_repeated_collections_stall_a_put.py`, an expected failure.
