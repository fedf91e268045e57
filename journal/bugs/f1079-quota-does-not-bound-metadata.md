# F1079: a quota did not bound a customer's metadata

- **Found by** a model-run test of the S3 API, `quota_does_not_bound_metadata.py`, and a model-run review.
- **How it showed.** A customer with a quota of 1 MiB filled 512 MiB metadata disks with lifecycle rules, and other customers' writes got 507. F1043 bounded those, but empty objects, uploads and delete markers did the same.
- **Cause.** Only the bytes of objects and parts counted.
- **Fix.** At level 5 a quota also admits only one record per 4 KiB, and at least 1,000: versions, delete markers, uploads and parts. The root compares that in the same measurement as the bytes. An upload gets a counter beside those of its parts.
  Deletions must still work, so at that limit one of a key without a current version succeeds and adds no marker. The markers then grow by at most one per version.

| Rejected | Why |
|---|---|
| Charging each record's size to the quota | It needs a new counter and a recount of all tablets, and a quota would no longer be the billed bytes |
| Refusing the redundant deletion | A retried deletion or a prune would fail just when the customer must delete |
| One record per 128 KiB | It bounds the metadata more tightly, but ends the writes of ordinary customers with small objects at a fraction of their quota |

- **Test.** `TestCustomers/quota_of_records`. `TestUsageOmitsThePartsOfForeignUploadsThatHaveEnded` now also requires the number of uploads.
- **Cost.** One more record per open upload. A customer whose objects average under 4 KiB is refused before its bytes reach the quota.
- **What remains.** The bound is proportional to the quota. A quota of 1 TiB admits 268 million records, and a record with the largest key, headers and tags has several KiB. So a large quota can still exceed small metadata disks. Closing that needs a limit of records that the operator sets, or shares of each tablet's space. Uploads from before level 5 are not counted.
- **Expected failure.** In `f1079_large_quota_fills_the_metadata.py`, 12,000 to 18,000 empty objects under a quota of 1 TiB make a metadata disk of 256 MiB refuse another customer's PUT.

**Without the fix.** `TestCustomers/quota_of_records` fails if the root never reports the limit, and also if a deletion still adds a redundant marker.
