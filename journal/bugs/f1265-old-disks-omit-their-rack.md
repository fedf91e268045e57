# F1265: a rack with disks from before the finalization lost writes

- **Found by** a model-run test of the operator's tools.
- **How it showed.** 4 of 12 voters returned with copies from before `upgrade finalize`, and elected a leader with 5 that had missed a write. A bucket was gone. Once, the lost write was the finalization itself.
- **Cause.** The fix of [L1](l01-rack-of-old-metadata-disks.md) named the rack in a poll reply only at level 5. A node reads its level from its disk and from one seed, which may be in the same rack. So exactly the stale voters named none.
- **Fix.** The reply has the rack at every level. The previous release ignores the field. Without some racks, the rule only falls back to that release's, so mixed releases are as safe as before.
- **Rejected.** Taking the level from the other replies fails if those voters have missed the finalization too.
- **Test.** `TestColdStartOutlastsARackOfOldDisksWithoutTheLevel`.
- **Cost.** The lower tolerance of a cold start that L1 describes begins with the new binary, not with the finalization. `status` reports it from then on.

## Other decisions that depend on the level

| Decision | Source of the level | With an old disk |
|---|---|---|
| Those of the root, the tablets' leaders, gateways and commands | The map, which only a recovered root serves | Current |
| Mounts, surplus roles, the shard disk's ID and a gateway's lock in a probe's reply | The disk, a seed, then the root's protection record | They are reports. The root sends that record after each restart, and the next probe has them |
| The check of mounts in `format` | A seed | If it is skipped, the admission repeats it by the map |
| Whether a binary may start | The disk and a seed | An old binary starts, and every node that knows the level refuses it |
| The level after a restore | The newest record of a majority | Current |
