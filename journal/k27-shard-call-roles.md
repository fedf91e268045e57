# K27: any node's certificate could delete shards

**Found by** a model-run reading of docs/access.md, which admitted it.

**Cause.** Roles were checked for tablet calls only.

**Fix.** A call on shards needs the `metadata` role unless a table names others: gateways and storage nodes write blocks, every role reads them,
and an administrator lists and inspects shards for a restore. A new call is therefore restricted by default. So is the call that starts a sweep.

**Still open.** Any certificate can read shards and register a node, and none expires or can be revoked. Revocation would be a new feature.

**Cost.** A map lookup per call.

**Test.** `TestShardCallsRequireTheRoleThatMakesThem` fails on f29bcb6. The tests in which each process has one role show that no needed call is refused.
`TestCertificateOfRemovedNodeReadsNoShard` shows the open part, and is expected to fail.
