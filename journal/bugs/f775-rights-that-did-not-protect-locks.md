# F775, F777, F1041: keys weakened locks without the right for it

- **Found by** a model-run test of access keys (F775, F777), and by listing the sequences with the same effects (F1041).
- **Symptoms.**
  - F775: a key whose only grant has a prefix released a legal hold, and deleted the version.
  - F777: a key without `set-retention` removed a `COMPLIANCE` default.
  - F1041: it could also delete the empty bucket and create it again. And a key with `manage` on a bucket expired, by a lifecycle rule, the objects of a prefix on which it had no right.
- **Cause.** Each check looked at the request's form, and not at what the request changes. `manage` was read from the object's grant, and `set-retention` was required only for a document with a rule.
- **Fix.** Releasing a hold needs `manage` on the bucket and on the key. A configuration that affects every object needs its right on every key. Removing a default needs `set-retention`, by either path.
  The root checks that in the transaction: a change carries `RequiresNoDefaultRetention`, and a deletion fails if the lock configuration differs from the one that the gateway has checked.
- **Rejected.** A read of the configuration before the change loses against an owner who sets the default in between, and a caller can loop until it does.
  Requiring `set-retention` for every PutObjectLockConfiguration would stop a key with `manage` from enabling Object Lock.
  Requiring `delete-version` for lifecycle rules would contradict the manual, which gives that to `manage`.
- **Cost.** The keys above lose those rights. A root's leader of the previous release ignores both conditions, so they hold once the metadata servers are upgraded.
- **Test.** `TestEachRightProtectsItsState` removes each right in turn, from the bucket's grant and from a prefix's, and requires that seven protected states change exactly if the manual allows it.
