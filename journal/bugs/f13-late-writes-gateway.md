# F13, the gateway's side: a paused gateway ran requests that their clients had abandoned

**Found by** a model-run test of S3 semantics. [The leader's side](f13-late-writes-leader.md) covers calls that the network delays.

**Symptom.** Gateways were paused for 43 s. Clients timed out after 3 s, closed their connections and wrote new objects elsewhere. After the
resume, the old DELETEs removed 22 to 26 of 32 of those.

**Cause.** A resumed gateway reads the request from its socket and sends a call with a fresh deadline. net/http notices the client's FIN in
another goroutine, which often lost the race.

**Fix.** Before every attempt of every call of a write, and after that attempt's deadline is fixed, the gateway polls the client's socket.
A pause before the poll shows the FIN, and a pause after it runs into the deadline. Cleanup calls are exempt.
`x-amz-date` was rejected as the source of a deadline: one wrong clock would refuse all writes.

**Cost.** One system call per attempt. If a client gives up without closing its connection, the gateway cannot know, and no bound relative to that moment exists.

**Test.** `TestAbandonedRequestReplacesNoLaterWrite`.
