# F249: a restore retired the parity of a split that only the reported racks needed

- **Found by** a model-run test of the fix of [F229](f229-restore-undoes-confirmation.md).
- **Symptom.** A backup has 12+3 in 2 racks. The nodes are then confirmed in 4 racks, and split to 6+3. After a restore, a scrub and a new confirmation, 5 to 7 of 12 objects were unreadable without one rack.
- **Cause.** Retiring shards stayed only if the reported racks lowered the tolerance of the current profile. Here they raise that of the retiring one, which the rules of [F88](f88-restore-undoes-split.md) judged by the recorded racks.
- **Fix.** Those rules are also evaluated on a map in which all disputed racks are confirmed, for a whole retirement and for that of a leaving node.
- **Cost.** Both parities stay until the racks are confirmed or corrected, even if the reported ones are a mistake.
- **Limit.** A volume with too little of the split's parity keeps it, and is split again only after the confirmation.
- **Test.** `TestRetiringParityStaysIfOnlyTheReportedRacksNeedIt` failed before. `TestPartialSplitParityIsRebuiltForUnconfirmedRacks` shows the limit, and is expected to fail.

Closed by the stored failure domain; see `failure-domain-setting.md`.

**Closed** by the rules of [fit and release](../fit-and-release.md).
