# F783: a failed `customer resume` undid a later suspension

**Found by** a model-run test of late calls, `late_command_lifts_suspension.py`.

**Symptom.** TCP delivered the call 26 s after the command had failed, and after `customer suspend` had succeeded.

**Cause.** A router has no cluster time before its first answer, so the first call of each command had no deadline.

**Fix.** A leader that has the time treats a missing deadline as passed. Its refusal carries the time, and the router repeats the call. Commands of the previous release do that too. This bounds every administrative write by 15 s.
Changes of a customer or a grant need no such wait: they are refused if their record is newer than the log index in their request ID, and a sender that still waits gets a new ID.

**Rejected.** A deadline from the local clock, which may be far ahead. The time in replies to probes, which would not protect earlier commands. The index check for all commands: the map's records change so often that a retry after a failover would end with an unknown outcome.

**Tests.** `TestAttemptWithoutADeadlineHasNoEffect`, `TestAbandonedAttemptUndoesNoLaterChangeOfAccess`.

**Cost.** One more round trip if a process's first call is a write. That write now needs a confirmed time, as all later ones did. A leader that has had no time since its start still accepts it.
