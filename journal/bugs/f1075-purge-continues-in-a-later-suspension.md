# F1075: a paused purge continued in a later suspension

- **Found by** a model-run test of the fix of [F736](f736-paused-purge.md): `paused_purge_survives_resumption.py`.
- **Symptom.** A purge was paused, and the customer was resumed, wrote objects and was suspended again. The purge then deleted them, and revoked the keys.
- **Cause.** It checked that the customer was suspended, but not by which suspension.
- **Fix.** Each suspension has a random `Customer.SuspensionID` (level 5), which a repeated `customer suspend` keeps. The check before each attempt compares it with the one at the purge's start. The revocation of the keys now has that check too.
- **Rejected.** The version of the customer's record, which each measurement of a quota changes.
- **Cost.** A field in the record, and a read of the map in `customer suspend`.
- **Limit.** Two suspensions that both precede `upgrade finalize` are indistinguishable.
- **Test.** `TestPausedPurgeDoesNotContinueInALaterSuspension`.
