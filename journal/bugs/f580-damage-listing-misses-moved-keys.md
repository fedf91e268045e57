# F580: `object damaged` missed or repeated versions

- **Cause.** It scanned one tablet after another, and in each the current versions before the noncurrent ones. A key that moved between tablets, or a version that moved between those tables, could cross the cursor.
- **Fix.** The scan follows each bucket's directory in key order, and merges the tables. Its cursor is a bucket, a key and a sequence number, which neither kind of move changes. A tablet refuses keys that it does not own, as for a listing.
- **Cost.** One call per range instead of one per tablet. While no damaged tablet has ever exported a key, the ranges of the others are skipped.
- **Rejected.** Suspending transfers, as a backup does, cannot span the commands that fetch the pages.
- **Tests.** `TestDamageReportIsExactWhileKeysMoveBetweenItsPages`, `TestScanVisitsAVersionThatBecomesCurrentOrNoncurrentOnce`.

A suspected double count in the report of `customer purge`, if a deleted null version ends a page, does not occur: the cursor holds that version's sequence number. `TestPurgeCountsLockedVersionsOnceIfANullVersionEndsAPage` shows it.
