# F300: a resumed leader submits the jobs of an aborted build again

- **Found by** a model-run test of the fix of [F290](f290-abort-leaves-jobs-running.md). The code before that fix shows it too.
- **Symptom.** A tablet's leader was paused during a split, which its successor aborted. The next split measured 1.58 to 1.67 times the network minimum in 3 of 3 runs in which the old leader's links to the other metadata servers returned half a second late. With the pause alone, 3 of 19 runs measured 1.20 to 1.96. No data was affected.
- **Cause,** from the code. The old leader's driver sees its jobs cancelled, and submits their ranges again before it learns of its successor. Nodes accept jobs of any build, and each job reads and sends a batch before a target refuses the write.
- **Fix.** Each job carries its leader's first Raft term. A node that has listed a build's jobs for a leader, as every abort and adoption makes it, refuses that build's jobs of earlier terms for 10 minutes.
  The refusal expires because terms start anew after a restore, and it only saves bytes. A quorum read per submission was rejected for its cost. Refusing an aborted build for good was rejected because the abort may never commit.
- **Test.** The last check of `TestAbortCancelsTheJobsOfAnEarlierLeader`.
