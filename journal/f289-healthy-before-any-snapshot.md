# F289: on a loaded machine, `wait healthy` can succeed while an emptied server has no replica (open)

- **Found by** a rerun of the script of [F9](f09-voter-without-replica.md), whose fix is therefore incomplete.
- **Symptom.** One of 8 metadata servers was killed, emptied and started. `wait healthy` succeeded with 0 of 5 snapshots on it. Three more servers were then emptied, and the tablets had no quorum: all 32 objects were unreadable.
- **Frequency.** 3 of 157 such waits, in 3 of 28 concurrent runs. 5128344 showed it in 1 of 28. Six runs on a quiet machine passed.
- **Cause.** Not traced. A guess is that the report uses a probe reply of the killed process while the new one has not answered yet.
- **No fix was tried,** and there is no test.
