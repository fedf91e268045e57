# F196: a briefly unreachable node aborted a restore

- **Found by** a model's reading of the code.
- **Symptom.** A storage node that restarted after the restore had claimed the metadata servers failed the command, so the operator had to empty them and start again.
- **Cause.** Each call to a node had one attempt, and a call to a tablet failed as soon as that had no quorum.
- **Fix.** From the claim on, idempotent calls are repeated for 10 minutes while they fail as unavailable. Calls to tablets wait as long inside the router,
  because a repeated batch needs its request ID to be applied only once. Counting the node as missing instead was rejected: earlier decisions have relied on its files.
- **What remains.** The claim of a metadata server is held in memory, and is not idempotent. A server that restarts and then leads a tablet refuses the restore's writes,
  and one whose reply to the claim was lost refuses the repetition. Both interrupt the restore, and lose nothing. `TestRestartedMetadataServersAcceptWritesOfRunningRestore` shows the first.
- **Cost.** A node that fails permanently ends the restore after 10 minutes instead of at once. The command logs the node that it waits for.
- **Tests.** `TestRestoreWaitsForRestartOfStorageNode`, `TestSurveyCallsWaitForUnreachableNode`, `TestCallWaitsForQuorumWithinOutageTimeout`.
