# F224, F222, F225: a command goes on after a restore

**Found by** a model-run test of restore, which suspended a command and restored the metadata meanwhile.
- F224: `release-quarantine` ended the quarantine of the later restore, so the objects of a newer backup were deleted.
- F222: `metadata backup` succeeded with tablets of two restore epochs, and lacked acknowledged writes.
- F225: `scrub --wait` succeeded, although the restore had dropped its request. All other waits shared the cause.

**Cause.** A client followed a restore silently, with decisions and requests from the earlier epoch.

**Fix.** The router of a command pins the restore epoch of the first leader that it finds, before it sends any call. Every call names that epoch, and a replica of a later one refuses it. That also covers a request that is delayed in the network. The dashboard and the servers pin nothing.
- Exports bypass the router, so a backup makes one more call after its last export.
- A release that has not reached the root knows no epoch, so it is no longer retried.

**Tests.** `TestPinnedClientIsRefusedAfterARestore`, `TestReleaseThatBeginsInAnOutageIsNotRetried` and `TestRestoreEndsASuspendedCommandButNotTheDashboard`. All failed without the fix.
`TestBackupThatIsSuspendedBeforeItsLastExportFailsAfterARestore` fails without the call after the last export.

**Cost.** A call to a tablet has a new optional field. No stored format changes. Every command that spans a restore fails, even `wait healthy`.
A release that begins in an outage fails like any other single call, which narrows [F140](f140-release-fails-in-election.md). It still waits 20 s for an election.
A command that is suspended before it has found any leader cannot be told from one that starts later.
