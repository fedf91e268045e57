# F1079: a quota does not bound a customer's metadata (open)

- **Found by** a model-run test of the S3 API, `quota_does_not_bound_metadata.py`.
- **How it showed.** A customer with a quota of 1 MiB filled 512 MiB metadata disks with lifecycle rules, and other customers' writes got 507.
- **Cause.** Only the bytes of objects and parts count.
- **State.** F1043 bounds the configurations of buckets. The records of empty objects, uploads and delete markers remain uncounted. That part was found by reading, and has no test yet.
