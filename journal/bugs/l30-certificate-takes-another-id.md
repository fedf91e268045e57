# L30: a storage certificate took the ID of a stopped node

- **Found by** the model that built the [check of registrations](../credentials.md), which listed it as remaining.
- **Symptom.** A server with its own certificate and name registered with another node's ID, and would have received that node's builds and tokens.
- **Cause.** The root compared the certificate with the name that the server reports, and not with the name of the ID's record. It could not, because renumbered hosts and exchanged disks look the same.
- **Fix.** If both the name and the address differ from the record, the root asks the server for the shard access key in its directory, which only that node has been sent.
- **Rejected.** Refusing such registrations would stop every renumbering.
- **Cost.** Format level 5, and one call from the root's leader to such a node. One that has lost its `protection.json` must first register with its former name or address.
- **Test.** `TestStorageCertificateTakesAnotherIDOnlyWithItsDirectory`.
