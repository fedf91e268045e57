# L22: an import copied again what clients had deleted, and dropped ACLs silently

**Found by** a model-run review of the importer. Both were documented limits.

**How it showed.** After the clients had moved, a repeated import brought back the versions that they had deleted, and exited with 0. So did an import of a public object, whose copy is private.

**Cause.** A tablet keeps nothing of a deleted version, so it equals one that was never copied. No ACL was read.

**Fix.** A bucket's marker in each tablet has an import state (level 5): none, imported, or deleted after an import. In the last, the commit of an imported version is refused unless the command has `--restore-deleted`. The check is in the transaction, so it also covers a deletion during an import. Lifecycle rules count as clients, and transfers and restores keep the state.
A version whose ACL has a grant to another than its owner is not copied, and fails `--verify`. Such an ACL of the bucket is a difference of the settings. `--drop-acls` accepts both.

| Rejected | Why |
|---|---|
| A tombstone per deleted version | It is exact, but keeps the names of deleted keys, and a record for each, while the bucket exists |
| The newest date among the deleted versions | It admits newer ones, but a deletion in the order of the dates rewrites one record each time, and conflicts with all others. The state is written twice at most |
| Only deletions of imported versions count | A client can overwrite one, and then delete its own |
| Deletions with the right `import` do not count | Clients have keys with all rights too |
| Copying a shared version, and reporting it | The next run would find it present, and exit with 0 |

**Tests.** `TestImportRestoresNoDeletedVersion`, `TestImportStateOutlastsTransfersAndRestores`, `TestImportKeepsProtection/ACLs`. The last step of `TestImportOfRandomHistories`, in which an operator deletes the keys that differ, now passes `--restore-deleted`.

**Cost.** One deletion refuses all missing versions in that tablet, also new ones, and only after their bytes were sent. One more request to the source per copied or verified version, and its key must be able to read ACLs.

**Below level 5.** Nothing records an import there, so such a bucket equalled one before its first import. That was at first a known issue. A bucket's record now says whether it was created at level 5, and a gateway refuses an imported version for any other bucket without `--restore-deleted`. `TestStoredFixture` checks it for each released format. The cost: such a bucket needs the flag for every import, also its first, and the previous release's `import`, which lacks the flag, is refused by upgraded gateways. A gateway that still runs that release refuses nothing.

**Limit.** Nothing records an import into a bucket that has been deleted as a whole. A new bucket of its name equals one before its first import, which must be admitted.

**Without the fix.** All four cases of `TestImportRestoresNoDeletedVersion` fail without the tablet's refusal, and `TestImportKeepsProtection/ACLs` without the check of the grants. `TestImportStateOutlastsTransfersAndRestores` fails if a transfer drops the state, and if a restore does. `TestStoredFixture` fails for the formats 1 to 4 without the gateway's refusal.
