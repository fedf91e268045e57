# F196: a briefly unreachable node aborted a restore

- **Found by** a model's reading of the code.
- **Symptom.** A storage node that restarted after the restore had claimed the metadata servers failed the command, so the operator had to empty them and start again.
- **Cause.** Each call to a node had one attempt, and a call to a tablet failed as soon as that had no quorum.
- **Fix.** From the claim on, idempotent calls are repeated for 10 minutes while they fail as unavailable. Calls to tablets wait as long inside the router,
  because a repeated batch needs its request ID to be applied only once. Counting the node as missing instead was rejected: earlier decisions have relied on its files.
- **A restarted metadata server** had lost its claim, which was held in memory, and refused the restore's writes. It now resumes the claim if its two epoch files agree and the root has no map yet.
  Until it has a map, its other calls wait up to 1 s for that answer, also long after the restore.
- **A lost reply** made the server refuse the repeated claim. It now answers that the epoch has begun, and the command accepts that after an attempt with an unknown outcome.
  A claim names no owner, and two commands can select the same epoch, so a majority of all nodes must have replied directly.
- **What remains.** If half of all nodes lose that one reply, or a node stays unreachable for 10 minutes, the command fails and says to repeat the procedure. It has then written only to the emptied servers, and the epoch files.
- **Cost.** A node that fails permanently ends the restore after 10 minutes instead of at once. The command logs the node that it waits for.
- **Tests.** `TestRestoreWaitsForRestartOfStorageNode`, `TestSurveyCallsWaitForUnreachableNode`, `TestCallWaitsForQuorumWithinOutageTimeout`,
  `TestRestartedMetadataServersAcceptWritesOfRunningRestore`, `TestRestoreOutlastsRestartOfAllMetadataServers`, `TestClaimToleratesLostRepliesOfAMinority`.
