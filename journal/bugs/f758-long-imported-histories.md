# F758: the last version of a long imported history could not be deleted

- **Found by** a model-run review: `last_imported_version_cannot_be_deleted.py` and `lifecycle_stalls_on_imported_history.py`.
- **How it showed.** The deletion exceeded the size of a transaction, so the bucket, its lifecycle rules and its customer's purge were stuck.
- **Cause.** Each removed imported version keeps an index record as its position in listings, and the removal of the last version deleted all of them at once.
- **Fix.** That transaction deletes up to 8, and lists the key if more remain. The collector deletes the rest in pages, within 30 s. The list moves with its keys. A lookup already verified the version that an index record names, so a stale one is harmless.
- **Options.** Failing the deletion, pruning and repeating it would store the failure as the request's outcome. A range deletion would change the format of Raft entries.
- **Test.** `TestLastVersionOfALongImportedHistoryIsDeleted`.
- **Cost.** One table. It is written at level 4 too: the former binary never reads it, and at worst leaves the stale records behind.
