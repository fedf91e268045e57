# F161: old but active uploads stopped the garbage collection of their tablet

**Found by** a model-run test of `gc` beside uploads.

**Symptom.** While 8 uploads that were older than `--upload-expiry` received parts, no deleted byte was freed, and `gc --wait` timed out.

**Cause.** The transaction that expires uploads read all their parts in each run, so each new part made it run again.

**Fix.** A repeated run skips the records that an earlier run has spared. Locks do not apply, because parts commit under a lock each.

**The same mistake elsewhere.** The transaction that frees garbage reread the pins of each pinned content, which its readers renew. It now skips those too.
A reading of the other background transactions found none that rereads many records which clients keep writing, apart from [F158](f158-lifecycle-scan-starves.md).

**Cost.** None.

**Tests.** `TestActiveUploadConflictsWithExpiryOnlyOnce`, `TestRenewedPinConflictsWithCollectionOnlyOnce`.
