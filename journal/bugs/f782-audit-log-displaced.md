# F782, F836: the lists of roles and audited methods had drifted

- **Found by** a model-run test of access keys, a model-run review, and a model-run check of the promises.
- **Symptoms.**
  - F782: the purge of 2,400 buckets with tags displaced the whole audit log, including its own event. `object damaged` added an event per tablet, and one per 256 buckets.
  - F836: `monitor` could not run `key list`, `encryption status`, `object damaged` or `object locate`, although an alert names one of them.
- **Cause.** A method's name was in up to three of five lists, and a test checked only one against the registered methods. One list had a name that no longer existed.
- **Fix.** One table has each method exactly once, with its roles and its audit mode, and the test compares it with the handlers. The steps of a bucket's deletion have no events; `customer.Purge` precedes them. A monitor may make the calls of those four commands.
- **Rejected.** Go constants instead of names: many are unexported, and the test finds a wrong name as surely. Naming the four commands as exceptions would have weakened the manual, and the audit log already shows a monitor every key's grants.
- **Cost.** A monitor sees the names and metadata of objects, and the sealed entries of the key ring. It reads no shard.
- **Tests.** `TestAuditLogDoesNotGrowWithTabletsOrBuckets`, `TestEveryTabletMethodDeclaresRoles`, `TestRolesLimitAdministratorsAndNodes`.
  The last required that a monitor cannot list keys, against the manual. It now requires the opposite, and that it cannot change a grant. `TestEveryAdministrativeMethodIsAudited` had copied the wrong name, and now checks its names.
