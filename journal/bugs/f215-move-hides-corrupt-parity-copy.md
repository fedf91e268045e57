# F215: a move did not report a corrupt parity copy

- **Found by** a model's reading of the code.
- **Symptom.** A move read a staged row from a parity shard, which failed its checksum. The move succeeded, and the shard counted as intact until the next scrub.
- **Cause.** Only the decode after a failed batch reported damage, and it reads no parity if the data shard is intact.
- **Fix.** Each member of the batch is read again from that parity, and reports it if its own blocks fail. Reporting it for all members was rejected: a batch also fails if one member has been punched, and the leader verifies each report.
- **Cost.** One read for each member of such a batch.
- **Test.** `TestCorruptParityCopyIsReportedForItsMember`, which failed before.
