# F160: a split without space starved the scrubs of its volume

- **Found by** a model-run test of waves.
- **Symptom.** A split fitted by the map, but not by the node's lease. It began and aborted without end, no scrub ran, and one bad block with 3 stopped nodes took an object.
- **Cause.** A failed action yields to the volume's other steps. The failed action was Build, but it had aborted the operation, so the next step was a Begin, which did not yield.
- **Fix.** A Begin yields like its Build. That covers drains and relocations too. The other rules are safe beside it, since they also run while the map blocks that Begin.
- **Cost.** After a failed build, a Begin waits for at least a second if the volume has other work.
- **Test.** `TestScrubPrecedesTheBeginThatFollowsAFailedBuild` in `statemachine`.
