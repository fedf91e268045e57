# K27: any node's certificate could delete shards

**Found by** a model-run reading of docs/access.md, which admitted it.

**Cause.** Roles were checked for tablet calls only.

**Fix.** A call on shards needs the `metadata` role unless a table names others: gateways and storage nodes write blocks, every role reads them,
and an administrator lists and inspects shards for a restore. A new call is therefore restricted by default. So is the call that starts a sweep.

**Still open.** Any certificate can read shards and register a node, and none expires or can be revoked. Revocation would be a new feature.

**Cost.** A map lookup per call.

**Test.** `TestShardCallsRequireTheRoleThatMakesThem` fails on f29bcb6. The tests in which each process has one role show that no needed call is refused.
`TestCertificateOfRemovedNodeReadsNoShard` shows the open part, and is expected to fail.

**Second check.** A model compared every call with its callers. None that punches, deletes or seals was open to gateways or storage nodes, but delegated probes, link checks, `restore.InspectNode`
and any new call of another package were. Every unlisted call now needs `metadata`, and the test covers each declared call.
Still open: any node can be a delegate, so any may send the probe that carries caps, the pause and the root's record. `admin` and `metadata` may change objects, as they could with a new key or through Raft, and `storage.Inspect` lets `admin` seal.

That change was undone once, because `TestStoredFixture` and two tests of broken links failed with it. Their own setup made calls with a role that no program uses for them:
`restore.InspectNode` with a node's certificate, which only `init` and `metadata restore` call, and `coordinator.ProbePeer` with an administrator's, which only metadata servers call.
They now use the certificates of those callers, with the same assertions, and the change is applied again.
