# F736, F750: a purge deleted later writes, and undeleted objects

**Found by** model-run tests of late calls and of a provider's tasks: `paused_purge_deletes_later_writes.py` and `failed_purge_undeletes_locked_objects.py`.

## F736

**Symptom.** A purge that was paused deleted objects that were written after `customer resume`.

**Cause.** It checked the suspension, and then deleted by key and version ID, which is `null` for the listed and for the new object.

**Fix.** Each deletion is conditional on the listed size, ETag and time. At level 5 that time is exact; before, an identical write in the same second would match. The suspension is now confirmed before each attempt of every call, after its deadline is set. So a listed version or an empty bucket is deleted at most 10 s after a resumption, and a later write never. The last step of a bucket's deletion is confirmed after its markers are closed, so a later upload cancels it.

Either half alone fails a test: the check leaves those 10 s, and the condition lets a paused purge go on with its listing.

## F750

**Symptom.** A purge that Object Lock stopped had removed the delete markers, so deleted objects were current again. An overwritten version could return in the same way, also after an interruption.

**Fix.** The current version of a key goes last, and only if no older one stays.

**Rejected.** Replacing an unlocked current version by a delete marker. The purge cannot tell beforehand whether it is locked, and a full disk refuses the marker.

**Tests.** `TestPausedPurgeDeletesNoLaterWrite` pauses at each point up to the sending of the call. `TestPausedPurgeDeletesNothingAfterAResumption`, `TestPurgeKeepsTheCurrentVersionAboveALockedOne`.

**Cost.** One read of the root per call of a purge. An unlocked current version stays until the lock below it ends, and is reported with the locked ones.

## The script's timeouts

`paused_purge_deletes_later_writes.py` twice had no verdict, because a request was still refused 60 s after it should have changed. A copy with longer delays before the pause did that in 2 of 2 runs.
There the purge had deleted everything and revoked the keys, and was paused before its exit. The script then waited for a revoked key to work. That is a race of the script. The two original runs kept no log.
