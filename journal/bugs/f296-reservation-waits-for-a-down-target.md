# F296: a build waited a minute for a lease on a target that was down

- **Found by** repeated runs of `TestPauseRecordsTheProgressOfAFailedLeader` after the fix of [F290](f290-abort-leaves-jobs-running.md), which did not cause it.
- **Symptom.** `convert pause` failed with "timeout after 30s: 1 volume is finishing its batches" while a tablet's former leader was suspended.
- **Cause.** The new leader had started a Build step before it saw the pause, and the suspended node was a target. `interruptStaleSteps` exempts a Build step from
  the failure of a node, because its driver follows the map. The reservations precede the driver, so they lasted for `callTimeout`.
- **Fix.** The reservations are cancelled once one of their targets is no longer up, and the volume's step is decided again.
- **Cost.** None was measured.
- **Test.** `TestReservationEndsOnceItsTargetIsDown` failed before. With 3.5 s between the suspension and the pause, the test of the symptom failed in 2 of 2 runs without the fix, and in 0 of 4 with it.
