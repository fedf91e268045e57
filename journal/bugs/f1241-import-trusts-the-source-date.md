# F1241: an import hid a client's write behind a version with an advanced date

- **Found by** a model-run test of the fixes of [F1076](f1076-import-underestimates-the-clock-offset.md) and [F1092](f1092-import-after-a-changed-date.md): `f1241_import_hides_client_write_after_lock_change.py`.
- **Symptom.** An older version of the source became current, and the import exited with 0.
- **Cause.** The plan ordered the source's version after the client's by their dates. SeaweedFS dates a version by the latest change of its lock. It was the third way in which that comparison failed.
- **Fix.** No date orders the two. If the source lacks the target's latest version, the key fails, unless that version is an earlier copy: its ID has a form that the cluster never assigns, or it is a `null` version that the commit replaces only if it is recorded as imported. The comparison of the clocks is gone, with `TestClockOffsetIsNeverUnderestimated`.
- **Rejected.** Distrusting only the dates of locked buckets: a guess about what else changes a date. A new condition of the commit: a gateway of the previous release would ignore it.
- **Cost.** A key also fails if the source's version is in fact newer than the client's, or if the source has deleted a copied latest version whose ID is `null` or has 32 hexadecimal digits. `--verify` fails for both anyway.
- **Tests.** `TestPlanFollowsNoVersionThatMayBeAClients`, `TestImportKeepsClientWrites`, and seeds 12 to 17 of `TestImportOfRandomHistories`, whose source's dates are later than the clients' writes. The case `noncurrent null version` is now refused by the plan, and expects that message.
