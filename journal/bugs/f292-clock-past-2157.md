# F292: a wall clock past 2157 ends retention

- **Found by** a model-run test of the clients, which gave each process its own wall clock.
- **Symptom.** One metadata server's clock was stepped ahead by 140 years. As a leader it stored versions with a time in 1887, so a default `COMPLIANCE` retention had ended, and a rule of 30 days deleted new objects. A gateway with that clock refused valid signatures.
- **Cause.** From March 2157, Go's `time.Now` has no monotonic reading. `Reading.getOffset` then subtracted wall times, while `Shared.GetTime` advanced with the monotonic clock, so the cluster time went back by the step.
- **Fix.** A process exits, with an error that names its clock, when it takes or applies a reading after 2156. Reading the monotonic clock directly would have repaired only the cluster time: every other duration between two results of `time.Now` also follows the wall clock there.
- **Cost.** That process is down until its clock is corrected, and its requests in flight fail as in a crash. Durations that end between the step and its next reading, normally under 2 s, are too long.
- **Test.** `TestProcessExitsIfItsClockHasNoMonotonicReading`. The original script needed a restart of the exited server, and then lost nothing.
