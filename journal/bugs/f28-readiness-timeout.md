# F28: a request for `/-/ready` with an unsent body never timed out

**Found by** a model-run test of access guards.

**Symptom.** 500 of 500 such connections were open after 150 s.

**Cause.** Only the S3 handler set deadlines. The readiness handler precedes it, and net/http then waited for the body. The answers that
net/http writes by itself (400, 417, 100 Continue) had no deadline either.

**Fix.** The server gives every request a read and a write deadline of one minute, which the S3 handler extends with progress. A readiness
request with a body is answered at once and its connection closed.

**Cost.** None.

**Test.** `TestEveryWaitForAnAnonymousClientEnds`.
